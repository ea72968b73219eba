# clients6-11: a remote save cancels a stream's delete on close (open)

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** The CLOSE succeeds and the stream stays, although the other office changed only the data.
- **Cause:** `invalidateNode` in `smb/files/remote_change.go` clears `deleteOnClose` of every open, also of named streams.
- **Test:** `test/regression/run.py clients6-11`, as an expected failure.
