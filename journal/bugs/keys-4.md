# keys-4: a restored backup trusted an administrator's key that had been replaced

- **Found by:** a model tester, before the keys were released.
- **Cause and fix:** see [the keys](../gateway-keys.md#where-trust-comes-from).
- **Test:** `backup/restored_backup_trusts_replaced_administrator.py`, which failed before.
