# clients6-3: a rename admits the cached writes of a lost Linux handle

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** After a kill and a rename of the file or its directory, the next open for writing saves the lost descriptor's cached writes as a mix, with no error. So does one after a refused rename. See [K21](K21.md).
- **Cause:** `refuseReopen` in `smb/files/discarded_writes.go` finds records by path, although the lease key is unchanged. A refused rename counts as the writer's error.
- **Fix:** A Linux open or reconnect moves the records with its lease key to its path. A record also says whether only a rename has failed, which no longer admits the cached writes.
- **Costs and limits:** One save in place fails after such a rename, even if the lost descriptor was closed meanwhile.
- **Tests:** `TestCachedWritesOfLostHandleFailAfterRename`, `test/regression/run.py clients6-3`.
