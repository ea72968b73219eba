# saves5-4: an aborted rewrite drops the grant of a flushed save

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** A grant after the flush of an overwrite is lost if the handle empties the file again and is cut off. The flushed save becomes the version without it. A regression from [clients5-5](clients5-5.md).
- **Cause:** `rollBack` in `vfs/commit.go` clears `deferredMetadata`, although the draft still needs it.
- **Fix:** The rollback keeps the grant while a flushed overwrite of that device waits for publication.
- **Test:** `test/regression/run.py saves5-4`.
