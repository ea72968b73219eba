# restart-4: a pending delete removes another office's newer save

- **Found by:** A model tester of restarts.
- **Symptom:** A delete that outlived a kill removed a save that was made meanwhile.
- **Cause:** Only a handle that had chosen a version noticed other data.
- **Fix:** Each handle's record says which deletes and caches the changes of other sites have ended (`vfs/remote_change.go`). Recovery adds the changes since that record. Cost: a record for each such change of an open file.
- **Test:** `TestRecoveredHandleKnowsWhichDeletesAreCancelled` and `test/regression/run.py restart-4`.
