# operator2-8: `restore --user` never deleted the backup of a new file at a deleted name

- **Found by:** a model tester of the operator's tools, as a regression.
- **Symptom:** Every run skipped `plan.bak` as "moved here from plan.dwg, which cannot be restored".
- **Cause:** A file that is renamed onto a deleted name continues that document, so the search for its origin passed the delete.
- **Fix:** The search stops at a delete from before the time of the restore, unless the same user replaced the file within a minute.
- **Test:** `restore_user_keeps_backup_of_new_file.py`.
