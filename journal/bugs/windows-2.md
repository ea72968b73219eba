# windows-2: a restart splits the file of writers that read first

- **Found by:** A model tester of Windows and macOS request patterns.
- **Symptom:** Reads lacked records, and the file ended as two.
- **Cause:** The order of the logs and one flag stood for what each session had merged.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py windows-2`.
