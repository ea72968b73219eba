# restart-7: a restart undoes an answered delete

- **Found by:** A model tester of restarts.
- **Symptom:** The file stayed after its last close.
- **Cause:** A version that preceded the delete cancelled it too.
- **Fix:** Each handle's record says which deletes and caches the changes of other sites have ended (`vfs/remote_change.go`). Recovery adds the changes since that record. Cost: a record for each such change of an open file.
- **Test:** `TestRecoveredHandleKnowsWhichDeletesAreCancelled` and `test/regression/run.py restart-7`.
