# restart2-4: a restart undoes a delete that follows another office's save

- **Found by:** a tester (a model).
- **Showed as:** the file stayed after its last close, if another office had saved it at any time since the open. df049876 does that too.
- **Cause:** only a close cleared `CancelsFileDelete`. A disposition did not, so recovery cancelled the later delete.
- **Fix:** each request of a delete clears it (`RecordDeleteRequest`). If the event of an earlier change then cancels the delete, the opens' records are stored again. No test covers that race.
- **Test:** `test/regression/run.py restart2-4`.
