# clients7-4: a replayed append to an append-only log fails the whole handle

- **Found by:** A model tester of SMB clients.
- **Symptom:** The replay got `ACCESS_DENIED`, and the close then failed.
- **Cause:** The write was below the end of the file, which counts as a gap in the save.
- **Fix:** The open remembers the hashes of its last 32 appends, and a request with the replay flag that equals one succeeds. A replay before SMB 3 has no flag, and still fails. Cost: one hash for each such append.
- **Test:** `test/regression/run.py clients7-4`.
- **Second fix:** A durable handle's record has those hashes, at one more journal record for each such append. A kill between the write and that record still fails its replay.
  `restarts/replayed_append_after_restart_fails_append_only_log.py` failed before.
- **Expected failure:** `smb_protocol/smb2_resent_append_fails_append_only_log.py` shows what remains.
