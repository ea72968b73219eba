# clients5-13: the second handle of a renamed stream writes to another stream

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** After a named stream is renamed through one handle, another handle's writes fail, or land in a new stream of the old name.
- **Cause:** `RenameStream` in `vfs/stream.go` changes the stream name of only its own handle.
- **Fix:** None yet.
- **Test:** `test/regression/run.py clients5-13`, an expected failure.
