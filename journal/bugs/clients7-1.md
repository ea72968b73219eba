# clients7-1: a restart turns a lock request into a replay

- **Found by:** A model tester of SMB clients.
- **Symptom:** Two computers held one exclusive lock, and an update was lost.
- **Cause:** A refused lock cleared its sequence number only in memory, so the restored one matched a later request.
- **Fix:** A refusal that clears a number stores the record. Cost: one record for each series of refusals.
- **Test:** `TestRefusedLockIsNoReplayAfterRestart` and `test/regression/run.py clients7-1`.
