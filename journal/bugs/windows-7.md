# windows-7: a restart hides a stale save in place

- **Found by:** A model tester of Windows and macOS request patterns.
- **Symptom:** A stale whole save with a restart before its close left no copy and no notice.
- **Cause:** Recovery rebuilt a session from the bytes that differed from its base, so writes that changed no byte were forgotten.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py windows-7`.
