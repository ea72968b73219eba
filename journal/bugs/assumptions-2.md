# assumptions-2, leads-4: a write that the SMB server refuses does not fail the save

- **Found by:** model testers of the areas `assumptions`, `leads`.
- **Symptom:** After an expired session or a lock conflict refused a WRITE, CLOSE published half a file.
- **Cause:** Only the file system recorded refusals.
- **Fix:** The server passes its own refusals of writes, size changes, zeroing and copies to the file system (`smb/files/refusal.go`). Repeating the change clears the refusal, so a client can authenticate again and go on.
- **Tests:** `TestWriteRefusedByLockFailsSave`, and `test/regression/run.py assumptions-2 leads-4`.
- **Costs and limits:** [saves1-1](saves1-1.md) says whose save fails.
