# clients10-1: a package's save drops a racing revocation

- **Found by:** a model tester of clients and access rights.
- **Showed as:** a user who was removed from a package directory read it after another office saved it by a swap.
- **Cause:** the new directory and its members inherit from the parent, and directories have no lineage.
- **Tried:** a revocation on a removed directory was applied to each sibling that was renamed within a minute after it, and to its files. That closed the package where the revocation was stored last, and not where the save was: 2 of the script's 4 checks still failed. It also guesses the successor, so it was not kept.
  The present result is that of the revocation followed by that save, which drops it on Windows too, since the application copies no ACL.
- **Test:** `access/package_save_drops_racing_revocation.py`, an expected failure.
