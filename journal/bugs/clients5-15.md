# clients5-15: a flushed empty file that was created through a stream vanishes in a crash

- **Found by:** a model tester of the area `clients5`, as a lead.
- **Symptom:** A program created a file by opening a named stream, and then opened and flushed the file itself. After a kill it was gone.
- **Cause:** Only the stream's handle was a writer, so the FLUSH of the data had nothing to commit.
- **Fix:** That FLUSH commits the empty data (`adoptEmptyData` in `vfs/stream.go`).
- **Test:** `test/regression/run.py clients5-15`.
- **Limit:** If the create directly follows a delete of the name, a crash restores the deleted file, as for any unfinished save.
