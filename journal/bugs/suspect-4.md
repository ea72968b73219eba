# suspect-4: gc deletes a draft that a running backup needs

- **Found by:** a tester (a model).
- **Showed as:** a backup exited with 0 without a save that was flushed before its instant.
- **Cause:** `gc` deleted a draft's superseded states at once.
- **Fix:** it keeps the states that a [hold](upkeep-1.md) covers, and their packs.
- **Test:** `backup/gc_during_backup_omits_flushed_save.py`, `TestCollectionKeepsWhatARunningBackupReads`.
