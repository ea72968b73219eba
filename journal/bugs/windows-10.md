# windows-10: a restart undoes a write that restores a page

- **Found by:** A model tester of Windows and macOS request patterns.
- **Symptom:** A closed write was lost with no copy or notice.
- **Cause:** The order of the logs and one flag stood for what each session had merged. The write also changed no byte of the base.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py windows-10`.
