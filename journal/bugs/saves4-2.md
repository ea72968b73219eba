# saves4-2: a rewrite mixes with a colleague's overwrite

- **Found by:** a model tester of the area `saves4`.
- **Symptom:** Bob saved a new file again from offset 0 between Alice's overwriting open and her first write. The stored file had bytes of both.
- **Cause:** `restartsLog`, from the fix of [clients4-1](clients4-1.md), admitted his write, and nothing stopped hers. A flushed truncation had the same gap.
- **Fix:** A log does not restart beside an open that has asked to overwrite. And whenever an interrupted handle is first to write to the emptied data, it interrupts the handle that emptied it. That one may append, empty the file again or update what it has read; any other change fails.
- **Tests:** `TestRewriteFailsBesideStartedOverwriteOfNewFile`, `TestWriteIntoEmptiedDataInterruptsItsTruncator`, and `test/regression/run.py saves4-2`.
- **Costs and limits:** One of the two saves gets an error. So does the writer of a log that it created, if it writes while another device's overwriting open is still unflushed.
