# operator8-10: a save during a backup hid that it lacked an imported file

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The backup exited with 0, and the restored file was unreadable.
- **Cause:** The final `verify` checked only current files, and the heads that `import` had written.
- **Fix:** It checks the plain key of every version that was replaced since the instant. Cost: up to one more read for each such version.
- **Test:** `backup/backup_beside_save_lacks_imported_content.py`, `backup/backup_beside_import_lacks_content.py`.
