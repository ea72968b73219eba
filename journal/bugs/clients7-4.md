# clients7-4: a replayed append to an append-only log fails the whole handle

- **Found by:** A model tester of SMB clients.
- **Symptom:** The replay got `ACCESS_DENIED`, and the close then failed.
- **Cause:** The write was below the end of the file, which counts as a gap in the save.
- **Fix:** The open remembers the hashes of its last 32 appends, and a request with the replay flag that equals one succeeds. They are not recorded, so a replay after a restart, or before SMB 3, still fails. Cost: one hash for each such append.
- **Test:** `test/regression/run.py clients7-4`.
