# clients6-10: a pending delete removes another office's write to a named stream (open)

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** If the write arrives while the stream's delete waits for a reader, no file has it afterwards. Without that reader it survives.
- **Cause:** `invalidateNode` in `smb/files/remote_change.go` cancels only the pending delete of the data.
- **Test:** `test/regression/run.py clients6-10`, as an expected failure.
