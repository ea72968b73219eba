# restart-12: a takeover forgets refused writes

- **Found by:** A model tester of restarts.
- **Symptom:** After the disk of a primary failed, a file with holes replaced the last version.
- **Cause:** The error was answered although the record of the refusal could not reach the standby.
- **Fix:** A failed change is answered only once its refusal is confirmed. Otherwise the gateway closes the connection and aborts the open, so the client repeats the write at the standby or gets an error. Cost: the other opens of that connection reconnect.
- **Test:** `TestFailedWriteThatCannotBeRecordedGetsNoAnswer` and `test/regression/run.py restart-12`.
