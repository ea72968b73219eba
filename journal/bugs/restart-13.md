# restart-13: a restart forgets a write that a lock refused

- **Found by:** A model tester of restarts.
- **Symptom:** A mix was saved with no report, or a file with a hole replaced the last version.
- **Cause:** No record had the skipped ranges, or that the open had emptied the file.
- **Fix:** The sessions' [state](../session-state.md) has the first, and the open's record the second. Cost: one record for each.
- **Test:** `TestEveryFieldHasRecoveryRule`, `TestEveryFieldOfOpenHasRecoveryRule` and `test/regression/run.py restart-13`.
