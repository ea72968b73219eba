# saves5-3: a rewrite under a separate lock file fails the previous writer

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** Two devices read, empty and rewrite a file in turn. The CLOSE of the first fails, although the second has kept its data. A regression from [clients5-14](clients5-14.md).
- **Cause:** `isHandedOverSave` in `vfs/interrupted_save.go` sees the end of a transaction only in an unlock of the same file.
- **Fix:** A writer gets no error if the device that empties the file has read all of the data since its last change. Its FLUSH or CLOSE saves the new data under that device's name (`selectAuthor`).
- **Limit:** That FLUSH or CLOSE can save half of the rewrite, as for any two writers of one file. If a third device empties the file while it is still empty, the first writer gets the error again: 1 of 500 random runs.
- **Test:** `test/regression/run.py saves5-3`.
- **Expected failure:** `test/regression/open_files/previous_writer_publishes_half_of_rewrite.py`.
- **Final fix:** Each device has its own [write session](../write-sessions.md), so a close saves only what its device wrote or built on.
