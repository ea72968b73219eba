# restart-3: a reclaimed lease outlives a change of its path or attributes

- **Found by:** A model tester of restarts.
- **Symptom:** No break followed a directory swap or a change of attributes during the downtime.
- **Cause:** Only the data was compared.
- **Fix:** Each handle's record says which deletes and caches the changes of other sites have ended (`vfs/remote_change.go`). Recovery adds the changes since that record. Cost: a record for each such change of an open file. The open's record also has its path.
- **Test:** `TestRecoveredHandleKnowsWhichDeletesAreCancelled` and `test/regression/run.py restart-3`.
