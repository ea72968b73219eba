# bucket-16: with SSE-KMS, a repeated backup skipped changed entries

- **Found by:** a model tester of the bucket tools.
- **Symptom:** Files that were saved again at the same size were unreadable after a restore.
- **Cause:** Without MD5 ETags, `--checksum` compares only sizes.
- **Fix:** The backup and the move no longer use `--checksum`, so rclone compares times.
- **Tests:** `kms_backup_skips_changed_entries.py`.
- **Cost and limits:** rclone sends HEAD requests to compare times.
