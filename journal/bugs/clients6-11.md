# clients6-11: a remote save cancels a stream's delete on close

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** The CLOSE succeeds and the stream stays, although the other office changed only the data.
- **Cause:** `invalidateNode` in `smb/files/remote_change.go` cleared `deleteOnClose` of every open, also of named streams.
- **Fix:** `cancelDelete` applies only to the opens of the stream that was written. See [clients6-10](clients6-10.md).
- **Test:** `test/regression/run.py clients6-11`.
