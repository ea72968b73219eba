# backups1-1, backups1-2: the new backup script skipped an overwrite, and stopped at one key

- **Found by:** a model tester of the backup fixes.
- **Symptom:** An overwrite with the same size and `x-amz-meta-mtime` was not copied. A key with rclone's version suffix, or with U+201B, ended the script before the entries.
- **Cause:** Both came with the fixes of [bucket-1](bucket-1.md) and [bucket-16](bucket-16.md): rclone compared only times, and `version_at` parses such names.
- **Fix:** Plain keys are copied from their current versions, with raw encoding. All that were written since the last backup are copied without a comparison. A failure there no longer ends the script.
- **Tests:** `backup_skips_object_with_same_mtime.py`, `backup_stops_at_version_suffix.py`.
