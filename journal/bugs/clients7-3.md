# clients7-3: the timeout of an open whose reply was lost fails the repeated save

- **Found by:** A model tester of SMB clients.
- **Symptom:** The close of the second handle failed, and the file did not exist.
- **Cause:** The first handle counted as a writer of the device's session, so its abort discarded that.
- **Fix:** An aborted handle that has only created the file, or whose changes a later overwrite has replaced, leaves the session to the other writer. No cost.
- **Test:** `test/regression/run.py clients7-3`.
