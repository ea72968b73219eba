# operator9-11: a backup lacks an imported file whose key was undeleted during it

- **Found by:** a model tester.
- **Showed as:** exit code 0, and the restored file is unreadable.
- **Cause:** the last check reads the live bucket, and the removal of a delete marker leaves no trace there.
- **Fix:** The script records the current version of each plain key before it copies them. The last check reports an imported file whose version is older than the backup and is not in that record, and exits with 3.
- **Cost:** one more listing of the bucket.
- **Test:** `backup/backup_lacks_undeleted_key.py`, which failed before.
- **Limit:** a key that is deleted and undeleted again, both within one backup, leaves no trace in either listing.
- **First attempt:** `begin-backup` made that listing, so the script had to read the backup before it. `backup/backup_under_load_beside_gc.py` failed, since it takes that first request for the instant.
- **Expected failure for what remains:** `backup/backup_lacks_briefly_deleted_key.py`.
