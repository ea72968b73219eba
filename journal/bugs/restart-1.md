# restart-1: a restart drops the unchanged bytes of a save

- **Found by:** A model tester of restarts.
- **Symptom:** A whole save was mixed with a colleague's, cut to its length, or replaced it.
- **Cause:** Recovery rebuilt a session from the bytes that differed from its base, so writes that changed no byte were forgotten.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py restart-1`.
