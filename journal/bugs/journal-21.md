# journal-21: a client that leaves a break unacknowledged mixes two versions in its cache

- **Found by:** the simulation, and a review of its exemptions by a model.
- **Showed as:** SMB seeds 1756 and 2298 fail once the simulation's exemption for such a client is removed.
- **Cause:** the break of read caching was queued behind the unacknowledged one, and a new open under that lease got the new version.
- **Fix:** such an open waits until the queued break has been sent, for at most 2 s. That gives it the current version, where serving the cached one would be stale. The exemption is gone, and SMB seeds 1 to 2,000 pass.
- **Cost:** that wait, after which the lease ends.
- **Test:** `TestOpenWaitsForQueuedBreakOfReadCaching`.
