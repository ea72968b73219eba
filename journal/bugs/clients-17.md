# clients-17, clients1-13: a lease break is lost with its connection

- **Found by:** model testers of the areas `clients`, `clients1`.
- **Symptom:** A break went to a dead channel or an earlier session, and the live one kept its cache.
- **Cause:** A break was sent once.
- **Fix:** A lease keeps its last unacknowledged break, which is sent again when the connection that carried the client's breaks ends.
- **Tests:** `TestBreakIsRepeatedAfterEarlierSessionEnds`, and `test/regression/run.py clients-17 clients1-13`.
- **Costs and limits:** The break waits until the gateway notices the dead connection.
