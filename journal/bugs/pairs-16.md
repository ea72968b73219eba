# pairs-16: a standby without its keytab counted as protection

- **Found by** the model tester of pairs.
- **Cause:** The SMB settings were first checked after a takeover.
- **Fix:** A member checks them, and its SMB port, before it joins.
- **Test:** `test/regression/pairs/handover_to_standby_that_cannot_serve.py`.
