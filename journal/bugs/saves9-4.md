# saves9-4: a locking SQLite reader misses the commits of writers without locks

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** Beside writers on a mount with `nobrl`, every query returned the rows as of its open, or SQLITE_BUSY.
- **Cause:** The fix of [history5-5](history5-5.md) gave a locking reader only the writes of devices that lock.
- **Fix:** Its next lock also takes in the updates in place of a session that read before it wrote and has not emptied the file.
- **Cost:** A reader that locks each part can mix an unlocked save in place by an editor that read through its handle, as at df049876. A writer whose reads all come from its client's cache is still missed.
- **Test:** `test/regression/run.py saves9-4` and `TestLockingReaderSeesEachUpdateAfterARead`.
- **Expected failure:** `open_files/reader_that_locks_each_part_mixes_unlocked_save.py` shows what remains.
- **Later fix:** That script now passes, since [a sequential read ends in its version](../superseded-reads.md). That page has the cost, and what remains.
- **Expected failure:** `open_files/reader_that_locks_and_seeks_mixes_unlocked_save.py` shows what remains.
