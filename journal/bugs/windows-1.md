# windows-1: a change of the write time and a restart split a database

- **Found by:** A model tester of Windows and macOS request patterns.
- **Symptom:** A read under a lock returned an old page, and the database ended as two files.
- **Cause:** The order of the logs and one flag stood for what each session had merged. A change of metadata logged the sessions again in another order.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py windows-1`.
