# A sequential read across a whole save

Three bugs had one cause: a reader that cannot stay pinned got the rest of its file from a save that had rewritten what it had read.
Linux sends the reads of later opens through the same handle, and a reader that locks must see a database's updates.

- **Fix:** `vfs/read_pass.go`. If a save empties the file, or writes all that such a read-only handle has read and the next byte, a READ that continues the last one gets the earlier version.
  Any other READ gets the save. An update of at most half the file is seen once it has ended, and any change by a client that locks after the reader's next lock.
- **Cost:** While a handle with a session has such an unfinished read, its reclaim is refused. A reader of records that takes no new lock misses a whole update if it goes on with the very next record. No time was measured.
- **Remains:** A reader that seeks, has reads in flight while the save overtakes it or beyond the end ([handles4-10](bugs/handles4-10.md)), or had read the whole file, still sees a save, as on any file server. So does any reader if the save writes the header last, or if the gateway restarts between the save and the reader's next lock.
  `open_files/locking_reader_that_seeks_mixes_save_in_place.py` is the expected failure.
- **Tests:** `TestSequentialReadHasOneVersion`, whose seeds fail without the call in `beginChange`, and three more in `smb/files/read_pass_test.go`.

## Bugs of the first build

| Bug | Cause | Change |
|---|---|---|
| A handle with a lease went on reading the earlier version after its cache had read the save | It ignored the invalidation | It fails again. `TestSupersededReadFailsOnceItsLeasedCacheHasNewerVersion` failed before |
| [handles4-1](bugs/handles4-1.md), a lost update | A Mac's writable handle had the rule too, for simulation-1 | Undone |
| handles4-3, errors for new programs | After an overwrite, a read at any other offset but 0 failed | Undone |
| handles4-4, a stale read under a lock | Only the first writer's locks counted | Every writer's do |
