# clients2-15: overlapping overwrites lose a closed save

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** Alice emptied a file that Bob had written but not closed. His CLOSE succeeded, published an empty version, and his content was nowhere.
- **Cause:** Both shared one working copy, and its truncation told no writer.
- **Fix:** An overwrite beside another device's unflushed save gets its own working copy, so the two are judged like saves of two sites. If the handles share a copy already, or the file is new, the interrupted save becomes a cut-off save and its handles fail.
- **Tests:** `TestOverlappingOverwritesKeepBoth`, `TestTruncationCutsOffAnotherClientsSave`, `TestTruncationOfLogSparesItsWriter`, and `test/regression/run.py clients2-15`.
- **Costs and limits:** Those two handles do not see each other's writes, unlike on Windows. Lock files and transaction logs are still truncated without an error.
- **Later fix:** A rewrite in place under a released lock gets a conflict copy since [saves5-9](saves5-9.md): `open_files/truncation_discards_unlocked_write_without_error.py`.
  Any writes under a released lock that the truncating device has not loaded become a cut-off save, with no error: `TestEmptyingKeepsUnreadWritesOfReleasedLock`.
- **Test of the remainder:** `databases_and_logs/truncation_discards_write_to_transaction_log.py` passes now. It uses a name that ends in `-journal`.
- **Final fix:** Each device has its own [write session](../write-sessions.md), whatever the file's name.
