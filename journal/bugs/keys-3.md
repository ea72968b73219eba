# keys-3: a key that was revoked during the upgrade was admitted at format version 6

- **Found by:** a model tester, before the keys were released.
- **Cause and fix:** see [the keys](../gateway-keys.md#where-trust-comes-from).
- **Test:** `upgrade/revoked_upgrade_key_is_admitted.py`, which failed before.
