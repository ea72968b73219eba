# clients1-3: a rename publishes a file whose writes were discarded

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** After a restart, `mv` replaced a document with its emptied temporary file.
- **Cause:** A rename ignored the record of its source.
- **Fix:** The rename fails once, if that client has had no error for the lost writes.
- **Tests:** `TestRenameOfFileWithLostWritesFailsOnce`, and `test/regression/run.py clients1-3`.
