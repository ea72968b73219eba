# other-7: an open failed with "not found" while another office's file took the name

- **Found by:** `TestConcurrentClients`, in about 1 of 200 runs. It was not shown on real processes.
- **Cause:** Between the two steps of an open, the name went to another file, which the handle must not join.
- **Fix:** A read-only open then gets the version of its first step, against which its access was checked.
- **Test:** "an open succeeds if another file takes the name before its data is opened" in `test/scenarios/testdata/fallback.txt`.
- **Limits:** An open for writing still fails.
- **Not reproduced** over SMB, where a CREATE repeats its lookup after "not found" (`smb/files/create.go`). An open for writing that waited for a lease break during the other office's rename succeeded, and so did all 45,076 such opens in a loop beside 300 renames onto the name.
