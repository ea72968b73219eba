# tools1-1: a repeated backup skipped a key that was rolled back

- **Found by:** a model tester of the backup fixes.
- **Symptom:** An older version with the same size and time became current, and the restored file was unreadable.
- **Cause:** Since [backups1-1](backups1-1.md), keys that were not written since the last backup were compared only by size and time.
- **Fix:** Each backup compares their hashes too.
- **Tests:** `backup_skips_rolled_back_object.py`.
- **Cost and limits:** One more listing. Without an MD5, as with SSE-KMS, such a rollback is still missed.
- **Still open:** that rollback without an MD5. It has no test.
