# restart-8: a second restart splits a locked database

- **Found by:** A model tester of restarts.
- **Symptom:** A flushed record left the name.
- **Cause:** The order of the logs and one flag stood for what each session had merged. The first recovery logged the merged sessions again.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py restart-8`.
