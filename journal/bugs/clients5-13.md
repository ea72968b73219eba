# clients5-13: the second handle of a renamed stream writes to another stream

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** After a named stream is renamed through one handle, another handle's writes fail, or land in a new stream of the old name.
- **Cause:** `RenameStream` in `vfs/stream.go` changes the stream name of only its own handle.
- **Fix:** The handles that share the working copy, or have chosen no data, get the new name.
- **Tests:** `TestSecondHandleFollowsStreamRename`, and `test/regression/run.py clients5-13`.
- **Costs and limits:** A handle of another version keeps the name that the stream has there.
