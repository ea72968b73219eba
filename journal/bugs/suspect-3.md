# suspect-3: gc deletes the snapshot of a running backup

- **Found by:** a tester (a model).
- **Showed as:** as [upkeep-1](upkeep-1.md), by the daily `gc`.
- **Cause:** as upkeep-1.
- **Fix:** the backup's hold.
- **Test:** `backup/gc_during_backup_deletes_its_snapshot.py`.
