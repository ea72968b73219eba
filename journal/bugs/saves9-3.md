# saves9-3: a locking reader fails after a writer sets its header byte

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** A reader that had seen an unflushed locked update got `FILE_INVALID` for good once a second writer wrote before its first lock.
- **Cause:** That write moved the reader to the last flush, which is older than what it had read.
- **Fix:** If the writer read first and has not emptied the file, such a reader keeps its session.
- **Cost:** After a write with no read or lock, it still fails.
- **Test:** `test/regression/run.py saves9-3` and `TestLockingReaderSeesEachUpdateAfterARead`.
