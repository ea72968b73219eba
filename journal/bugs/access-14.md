# access-14: the ACL of a new, flushed file reverts

- **Found by:** a model tester of the area `access`.
- **Symptom:** An ACL that was set between two writes was gone after the draft's publication.
- **Cause:** With unflushed writes, a change of metadata did not reach the draft.
- **Fix:** It always does, and is synced.
- **Tests:** `TestDescriptorOfFlushedNewFileStays`, and `test/regression/run.py access-14`.
