# clients7-2: a restart hides a colleague's flushed truncation

- **Found by:** A model tester of SMB clients.
- **Symptom:** A handle read its own older version, and removed rows returned.
- **Cause:** Recovery repeated the two flushes as independent saves.
- **Fix:** The [state of the sessions is journaled](../session-state.md).
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py clients7-2`.
