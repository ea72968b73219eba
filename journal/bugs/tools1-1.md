# tools1-1: a repeated backup skipped a key that was rolled back

- **Found by:** a model tester of the backup fixes.
- **Symptom:** An older version with the same size and time became current, and the restored file was unreadable.
- **Cause:** Since [backups1-1](backups1-1.md), keys that were not written since the last backup were compared only by size and time.
- **Fix:** Each backup compares their hashes too.
- **Tests:** `backup_skips_rolled_back_object.py`.
- **Second fix:** Without an MD5, as with SSE-KMS, the rollback was still missed. Each backup now stores its listing of the plain keys with their `LastModified`, and the next one copies each key whose time differs from it and precedes that backup. Test: `kms_backup_skips_rolled_back_object.py`.
- **Cost and limits:** Two more listings. Two versions with the same `LastModified`, size and metadata and no MD5 still cannot be told apart, nor can a rollback before the first stored listing.
- **Third fix:** A backup without a stored listing copies every key, which covers that last case. Test: `upgrade/kms_backup_without_listing_skips_rollback.py`.
- **Expected failure for what remains:** `object_store/kms_backup_skips_rollback_with_equal_time.py`. MinIO's replication header gives two versions times within one millisecond. The restored file had the rolled-back bytes.

## Versions with one time

- **Fix:** Before the copy, `copy-manifest` compares the version ID of each plain key with the previous backup's manifest, and the script copies those that differ.
- **Cost:** one more listing of the bucket, and two manifests in memory, of 16 bytes for each key.
- **Test:** `object_store/kms_backup_skips_rollback_with_equal_time.py`, which failed before.
- **What remains:** by the code, such a rollback is still missed for a key with a newline, or if it happened during the previous backup, which reported it.
- **Expected failure for what remains:** `object_store/kms_backup_skips_rollback_during_previous_backup.py`. The second backup exited with 0, and the restored file had the rolled-back bytes. A key with a newline was not run.
