# clients5-9: the FLUSH of an idle handle publishes half of a colleague's overwrite

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** A handle that never wrote flushes during another device's overwrite. The first half becomes a version at every office, and stays if that device is then cut off, with no cut-off save.
- **Cause:** `commitWrites` in `vfs/commit.go` commits all writers of the stream, although the flushing device has no writes of its own.
- **Fix:** A FLUSH commits the unflushed writes only if its device or client cache has some of them.
- **Tests:** `TestFlushWithoutWritesLeavesOtherDevicesSaveUnflushed`, and `test/regression/run.py clients5-9`.
- **Costs and limits:** One device cannot flush for another. A device that has written still commits the writes of all, since they share one working copy.
