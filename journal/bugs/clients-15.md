# clients-15: Linux cannot open the new name of an open file

- **Found by:** a model tester of the area `clients`.
- **Symptom:** After another office's rename, `open` gave `EINVAL` while the old name was open.
- **Cause:** Linux uses one lease key for one file ID, and the lease stayed at the old name.
- **Fix:** The key is admitted, without a lease, for another node with the same file ID. Admitting it for any name failed `TestLeaseKeyFollowsRename`.
- **Tests:** `TestLeaseKeyOpensRemotelyRenamedFile`, and `test/regression/run.py clients-15`.
