# rights-12: migrate drops a file's group silently

- **Found by:** a tester (a model).
- **Showed as:** a user who had access by the file's group lost it, with exit code 0.
- **Cause:** a file's group was never reported.
- **Fix:** it is reported unless everyone who can enter the directory keeps its rights.
- **Test:** `migration/migrated_file_group_is_dropped_silently.py`.
