# windows-3: a restart drops rows of three appenders

- **Found by:** A model tester of Windows and macOS request patterns.
- **Symptom:** Rows moved to a conflict copy.
- **Cause:** The order of the logs and one flag stood for what each session had merged.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py windows-3`.
