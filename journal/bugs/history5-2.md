# history5-2: a restart splits writers of different ranges

- **Found by:** A model tester with a history checker.
- **Symptom:** Writes to disjoint ranges ended in two files.
- **Cause:** The order of the logs and one flag stood for what each session had merged.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartChangesNoResult` and `test/regression/run.py history5-2`.
