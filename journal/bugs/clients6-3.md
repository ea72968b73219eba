# clients6-3: a rename admits the cached writes of a lost Linux handle (open)

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** After a kill and a rename of the file or its directory, the next open for writing saves the lost descriptor's cached writes as a mix, with no error. So does one after a refused rename. See [K21](K21.md).
- **Cause:** `refuseReopen` in `smb/files/discarded_writes.go` finds records by path, although the lease key is unchanged. A refused rename counts as the writer's error.
- **Test:** `test/regression/run.py clients6-3`, as an expected failure.
