# clients10-3: the undo of a refused save misses a revocation

- **Found by:** a model tester of clients and access rights.
- **Showed as:** a file whose delete had been pending during a revocation came back with its old ACL. The fix that undoes such a delete caused it.
- **Cause:** nobody can change the ACL of such a file.
- **Fix:** it loses what its directory has lost since the delete was requested.
- **Cost:** after a restart that time is unknown, so it gets all listed revocations of its directory.
- **Test:** `access/undone_delete_misses_directory_revocation.py`, which failed before.
