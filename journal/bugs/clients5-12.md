# clients5-12: the close of an outdated handle lets a lost save continue as a mix

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** An idle, outdated handle closes while a newer one of its lease key has unflushed writes. After a lost connection the reopen succeeds, and half of each version is saved. A regression from [clients4-5](clients4-5.md).
- **Cause:** After `LeaveCache` that CLOSE saves nothing, but `hasWrittenThrough` in `smb/files/close.go` still holds, so `clearFlushedWrites` drops the record of the unflushed writes.
- **Fix:** A handle that has left its cache's working copy no longer counts as saving the writes of that cache, at its CLOSE or FLUSH.
- **Tests:** `test/regression/run.py clients5-12`.
