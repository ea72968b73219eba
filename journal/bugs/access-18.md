# access-18: listed ACL changes escape the quotas

- **Found by** the model tester of access. After two large ACLs, 2,200 small changes overfilled the journal, and a restart took 2.5 GiB.
- **Cause:** The estimate of a pending change omitted `access_changes` and `ancestors`.
- **Fix:** It counts both.
- **Test:** `TestListedAccessChangesCountAsBacklogMemory`.
