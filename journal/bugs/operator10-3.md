# operator10-3: an export during a backup was imported after a restore

- **Found by:** a model tester of the operator's tools.
- **Showed as:** every user could read the exported copy of a restricted file.
- **Cause:** the backup had the plain keys of a later time than the records of exports.
- **Fix:** it copies those records after the plain keys.
- **Cost:** one more run of rclone.
- **Test:** `backup/export_during_backup_is_imported.py`, which failed before.
