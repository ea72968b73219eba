# seeds-3, seeds-4: two open failures of the simulation

Both were read from their traces. No fix was tried, and neither has a test, because a seed shifts with every change.

- **seeds-3.** Seed 330004620 at 0fc07f2d. At the end of an outage, a name has the size of an earlier, cached document and the ACL of its current one. The check looks only at the metadata, so it does not show whether the bytes would be served.
- **seeds-4.** Seed 80000287 with pairs, at ab49c559. A primary stores a rename after a stall of its disk, its paused peer is then forced to serve, and stores the file under its old name again.
