# windows-6: a restart mixes two saves in place

- **Found by:** A model tester of Windows and macOS request patterns.
- **Symptom:** One file had blocks of both saves, and there was no copy.
- **Cause:** Recovery rebuilt a session from the bytes that differed from its base, so writes that changed no byte were forgotten.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py windows-6`.
