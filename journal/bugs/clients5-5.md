# clients5-5: a grant after the flush of an overwrite opens the old version

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** An overwrite through an exclusive handle flushes and then sets an ACL. The new grantee reads the previous, private version at another office, and later in the history.
- **Cause:** `setFileMetadata` in `vfs/file.go` defers a grant only while the handle has unflushed writes, although the draft is still hidden.
- **Fix:** A grant waits until the overwrite is published, also after its flush (`overwriteStage` in `vfs/deferred_metadata.go`).
- **Cost:** The grant takes effect at the close, or when the flushed data becomes a version.
- **Test:** `test/regression/run.py clients5-5`.
