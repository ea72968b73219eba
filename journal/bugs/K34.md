# K34: the gateway exited when another program filled its disk

- **Found by** a review of [assumptions](../assumptions.md#faults-found).
- **Cause:** Pebble ends the process if a write to its log or manifest fails.
- **Fix:** Such a write gets the space of a reserve file, which also lets the cache record its evictions, and otherwise waits (`kv/space.go`). An index that waits cannot follow the feed, so after 5 s the gateway ends each client's connection at its next request, until there is space.
- **Test:** `full_disk_ends_gateway.py`, and `full_disk_serves_old_version.py`, whose program also takes the reserve.
- **Cost:** 16 MiB of disk.
- **Limits:** After those 5 s the process still exits if it is the primary of a protected pair, whose standby then takes over.
- **Second fix:** A gateway that is stopped during that wait logs a warning and exits with status 0, without closing its stores. The next start recovers as after a kill; there is no other cost.
  `damage/full_disk_ends_stopping_gateway.py` failed before.
- **Third fix:** If only the sync of a log or manifest gets `ENOSPC`, its unsynced bytes are read back, verified by a checksum, and written again before each repetition. It costs that checksum.
  The gateway still exits, and recovers as after a kill, if the kernel has dropped those bytes, or at the sync of a directory.
  `TestFullDiskAtALogWriteOrSyncCausesNoPanic` failed without the fix, as an expected failure, and `TestSyncThatSucceedsAfterAFullDiskHasStoredEveryByte` models the page cache. No real file system was run.
- **Not reproduced:** The exit of a protected primary did not reproduce in one run with a full tmpfs and 500 remote saves: the member lost its role, and was still running after 60 s.
- **Second run:** With a program that also took the reserve, the primary gave up its role 5 s later, the standby served, and the process still ran after 20 s.
  By the code, it exits only if the write's retry precedes that transition, which came 22 ms earlier. A script cannot choose the order, so there is no expected failure.
