# seeds-3, seeds-4: two failures of the simulation

- **Found by:** the simulation.
- **seeds-3 (an error of the check).** Seed 330004620 at 0fc07f2d. At the end of an outage, a name had the size of an earlier, cached document and the ACL of its current one. The check took the size for the content and the ACL for access to it.
  The size is that of [what an outage serves](clients1-12.md), but an open needs both ACLs. The check now requires the ACL to be the current file's, and opens the file as each principal to see that none gets the earlier one.
  `TestFallbackOfEarlierFileKeepsItsAccessThroughRename` shows the refusal.
  A user who may not read the earlier file got its size. Listings and attributes now apply the same access check as an open (`hideDeniedFallback`): `outages/outage_lists_size_of_denied_file.py`.
- **[seeds-4](seeds-4.md)** is fixed.
