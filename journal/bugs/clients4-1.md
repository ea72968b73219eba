# clients4-1: a truncation fails the writer of a shared log

- **Found by:** a model tester of the area `clients4`. A regression from the second fix of [saves3-6](saves3-6.md).
- **Symptom:** While the handle that had emptied a log stayed open and unflushed, another device's appends at the new end failed.
- **Cause:** Every unflushed truncation counted as an overwrite in progress.
- **Fix:** Between two handles that lock, it ends with the unlock. Without locks, an appender whose writes were flushed, and whose open did not ask for an empty file, may start again at offset 0 while the file is empty.
- **Test:** `test/regression/run.py clients4-1`.
