# saves6-4: a stale save that reads its own bytes back gets no copy

- **Found by:** A model tester of saves.
- **Symptom:** A device has a file open while a colleague in its office saves it. It rewrites the file and reads it back before it closes. The colleague's version gets no copy or report.
- **Cause:** `countSharedRead` in `vfs/load.go` counts ranges that the handle has written, so `buildsOnSharedWrites` finds the base loaded.
- **Fix:** It omits the unflushed bytes of the device itself.
- **Test:** `test/regression/run.py saves6-4`, and `TestSimultaneousWritesInPlace`.
