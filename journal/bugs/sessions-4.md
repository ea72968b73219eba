# sessions-4: a third save hides the flushed start of a stale, locked save (fixed)

- **Found by:** a model tester of [write sessions](../write-sessions.md), before their release.
- **Symptom:** Carol saves. Bob, a stale editor, locks, writes his header and flushes. Alice overwrites the file, and Bob finishes. Carol's save is on the share only under Bob's header.
- **Cause:** A lock excuses a partial write. The check for stale saves joins it with the rest of the save only if the rest replaces it, and here the rest diverges from Alice's save.
- **Fix:** A session adds up the bytes that its lock has excused. If a diverged flush makes them a whole save, the version that the session started from gets a copy.
- **Limits:** The mixed version remains as a surplus copy.
- **Tests:** `TestSimultaneousWritesInPlace`, `test/regression/run.py sessions-4`.
- **Second fix:** The same now holds for a named stream, with no measured cost. `open_files/third_save_hides_stale_stream_flush.py` failed before.
- **Expected failure:** `open_files/third_save_leaves_mixed_copy_of_stale_flush.py` shows what remains.
- **Third fix:** A version that has left the cache is copied from history in a review. A named stream then still gets a notice. Cost: one listing. Test: `TestLockedSaveBesideAThirdCopiesAnEvictedVersion`, which failed before.
