# bucket-24: the backup skipped a key that differed only in Unicode normalization

- **Found by:** a model tester of the bucket tools.
- **Symptom:** One imported directory's files were unreadable after a restore.
- **Cause:** rclone normalizes names by default.
- **Fix:** Every documented copy uses `--no-unicode-normalization`.
- **Tests:** `backup_skips_unicode_key.py`, which no longer passes after a failure of `verify`.
