# clients1-2: a recreated file gets the old version's tail

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** After delete, create and a restart, Linux wrote into the restored version.
- **Cause:** The reopen was refused only after writes.
- **Fix:** The reconnect fails because the data differs. See [clients-7](clients-7.md).
- **Tests:** `TestReconnectFailsAfterAnotherClientsSave`, and `test/regression/run.py clients1-2`.
