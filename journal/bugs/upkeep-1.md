# upkeep-1: a backup without its snapshot exits with 0

- **Found by:** a tester (a model).
- **Showed as:** a gateway's snapshot cleanup ran during the documented script. The backup had no `snapshots/latest`, and no gateway could serve it.
- **Cause:** the script read versions at an instant, and nothing told a deleter to keep them.
- **Fix:** `sitefs begin-backup` writes a hold, picks the instant on the store's clock and saves the snapshot's pointer. `gc`, the snapshot cleanup and the feed's trim read the holds after deciding what is garbage. `end-backup` fails unless the hold has lasted. Cost: the backup needs the gateways' credentials, each deleter lists one more prefix, and a killed backup delays collection until the next one or for 30 days. A `gc` of df049876 ignores holds.
- **Test:** `backup/backup_lacks_snapshot_after_cleanup.py`, `TestCollectionKeepsWhatARunningBackupReads`, `TestBackupFailsUnlessItsHoldHasLasted`.
