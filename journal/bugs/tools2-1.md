# tools2-1: `restore --user` silently kept files with a copied creation time

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Files that were created and renamed in an outage, within 2 s after the time of the restore, stayed and were not named. A regression from [operator-15](operator-15.md).
- **Cause:** The only evidence that such a file existed at that time is its creation time, which a client can set.
- **Fix:** The restore lists each such file as kept, with its former name.
- **Test:** `restore_user_keeps_file_with_old_creation_time.py`.
- **Cost and limits:** It does not delete them: the history cannot tell them from a user's file that was only renamed.
- **Expected failure for what remains:** `restore/restore_user_keeps_output_with_old_creation_time.py`. It needs several files: the restore deleted the first one.
