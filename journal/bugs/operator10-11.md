# operator10-11: a gateway of df049876 ignores a backup's hold

- **Found by:** a model tester of the operator's tools.
- **Showed as:** during a rolling upgrade it deleted the snapshot of a running backup, which exited with 0 and could not be restored.
- **Cause:** that release knows no holds. It needs credentials that may delete, which the documented policy does not give.
- **Tried:** nothing was built. Refusing every backup until the last gateway is upgraded would leave those days without one.
- **Test:** `upgrade/old_gateway_ignores_backup_hold.py`, an expected failure.
