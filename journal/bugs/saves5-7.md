# saves5-7: the grant of an aborted rewrite opens the flushed save before it

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** A handle flushes an overwrite, empties the file again, writes and grants access, and is cut off. The grantee reads the flushed save. A regression from [saves5-4](saves5-4.md). With a crash instead of the disconnect, earlier commits have it too.
- **Cause:** `rollBackDeferredMetadata` in `vfs/deferred_metadata.go` keeps a grant that was made after the last flush.
- **Fix:** A grant belongs to the flushed data only if it was set before or right after that flush (`draftDescriptor`). Only such a grant survives a rollback or a crash.
- **Test:** `test/regression/run.py saves5-7`.
