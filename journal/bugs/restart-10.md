# restart-10: a restart makes a stale whole save partial

- **Found by:** A model tester of restarts.
- **Symptom:** Another office's edit was replaced with no conflict copy.
- **Cause:** Recovery rebuilt a session from the bytes that differed from its base, so writes that changed no byte were forgotten.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py restart-10`.
