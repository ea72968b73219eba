# clients-22: a cut-off overwrite loses attributes and a stream

- **Found by:** a model tester of the area `clients`.
- **Symptom:** The file kept its data, but not its extended attributes or a stream that a colleague had saved meanwhile.
- **Cause:** The overwrite removed both at once.
- **Fix:** Extended attributes change with the data's flush or close (`vfs/deferred_metadata.go`). An overwrite keeps the streams that are being written.
- **Tests:** `TestExtendedAttributesGoWithOverwrittenData`, `TestOverwriteKeepsStreamBeingWritten`, and `test/regression/run.py clients-22`.
