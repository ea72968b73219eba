# windows-4: a flush beside a colleague's prevents the reclaim

- **Found by:** A model tester of Windows and macOS request patterns.
- **Symptom:** The reconnect failed after a restart. history5-3 is the same.
- **Cause:** No version had that session's flushed writes without the colleague's, so recovery had no base for it.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py windows-4`.
