# clients6-10: a pending delete removes another office's write to a named stream

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** If the write arrives while the stream's delete waits for a reader, no file has it afterwards. Without that reader it survives.
- **Cause:** `invalidateNode` in `smb/files/remote_change.go` cancelled only the pending delete of the data.
- **Fix:** `Event.WrittenStreams` lists the streams that the other office wrote, and `cancelDelete` cancels the delete of each.
- **Test:** `test/regression/run.py clients6-10`.
- **Last fix:** Events list the written streams of directories too, and a write to a user's stream cancels the pending delete of its file. `streams/pending_delete_keeps_remote_stream_write.py` showed both losses before.
