# clients6-8: an unflushed overwrite hid the file's named streams from colleagues

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** A colleague read the last version's data, but its streams were not found. An `OPEN_IF` saved an empty stream, which stayed if the overwrite was cut off.
- **Cause:** An overwrite removes the streams from its working copy, which `findCurrentStreamCopy` gave to every client.
- **Fix:** Until the overwrite is flushed, other devices get such a stream from the last version, and write it in a separate working copy (`hasForeignRemoval`). The two saves merge.
- **Tests:** `overwritten_stream_test.go`, and `test/regression/run.py clients6-8`.
- **Limit:** A stream that was flushed but is in no version yet when the overwrite begins is still hidden.
- **Test of the remainder:** `streams/unflushed_overwrite_hides_flushed_stream.py` passes now. A byte-range lock defers the version of its flush.
- **Final fix:** An overwrite removes the named streams only in its own [write session](../write-sessions.md), until it is flushed.
