# restart-2: a restart forgets a load through a write handle

- **Found by:** A model tester of restarts.
- **Symptom:** A stale save got a notice instead of a copy.
- **Cause:** Reads through a session were not repeated for package `openfile`.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py restart-2`.
