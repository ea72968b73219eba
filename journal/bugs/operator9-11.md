# operator9-11: a backup lacks an imported file whose key was undeleted during it

- **Found by:** a model tester.
- **Showed as:** exit code 0, and the restored file is unreadable.
- **Cause:** the last check reads the live bucket, and the removal of a delete marker leaves no trace there.
- **What remains:** not fixed, and no fix was built. The check would have to compare with the listing that was copied.
- **Test:** `backup/backup_lacks_undeleted_key.py`, an expected failure.
