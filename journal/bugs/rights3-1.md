# rights3-1: `restore --user` said nothing although the restored file stayed locked

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** The user had also renamed, deleted or replaced the file, or removed its directory. The exit code was 0.
- **Cause:** Only the live entry was checked for that user's ACL changes, and losses were named against the present, locked ACL.
- **Fix:** A deleted file or directory is checked too, and losses are also named against the restored version's ACL. Cost: none measured.
- **Test:** `restore/restore_of_renamed_file_leaves_lockout.py`, which the tester saw fail.
