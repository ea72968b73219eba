# windows-15: a restart rebases a stale whole save

- **Found by:** A model tester of Windows and macOS request patterns.
- **Symptom:** The closed file had bytes that its editor had not written.
- **Cause:** Recovery rebuilt a session from the bytes that differed from its base, so writes that changed no byte were forgotten.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py windows-15`.
