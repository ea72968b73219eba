# operator10-11: a gateway of df049876 ignores a backup's hold

- **Found by:** a model tester of the operator's tools.
- **Showed as:** during a rolling upgrade it deleted the snapshot of a running backup, which exited with 0 and could not be restored.
- **Cause:** that release knows no holds. It needs credentials that may delete, which the documented policy does not give.
- **Fix:** before the backup writes `copy-complete`, `end-backup` checks that the volume still has each shard of its snapshot, and each batch above the floor of its start. A deleted version never returns, so those existed throughout. Otherwise the backup fails.
- **Cost:** one request for each shard, and a listing of the feed if its floor has risen. A backup also fails if the object was deleted after it had been copied. A `gc` of df049876 is not covered.
- **Tests:** `upgrade/old_gateway_ignores_backup_hold.py`, which failed before, and `TestBackupFailsIfAHeldBatchWasDeleted`.
