# clients9-4: after a restart, a deleted file with a flushed stream returns as a conflict copy

- **Found by:** a tester (a model).
- **Showed as:** a computer flushed a named stream and deleted the file, with its handles open. After a restart, their close left a conflict copy.
- **Cause:** the record of the pending delete lacked the stream, whose draft became a version later. Recovery took that for another office's write.
- **Fix:** a draft of only named streams is published before a pending delete is recorded.
- **Cost and limits:** that version is stored up to 2 s earlier. A stream that is flushed after the delete, or under a lock, still gives the copy.
- **Test:** `restarts/restart_copies_deleted_file_with_flushed_stream.py`, which failed before.
- **Second fix:** each version in which the deleting device writes only streams updates that record, and its flush is published at once. A kill while a lock still hides the flush can give the copy.
  `restarts/restart_copies_deleted_file_with_locked_stream.py` and `TestStreamFlushedAfterDeleteLeavesNoCopyAfterRestart` failed before.
- **Remainder not reproduced:** 16 orders of lock, write, flush, delete and unlock, on a new and on an existing stream, gave no copy after a kill at once or 3 s later, or after two kills. The handles were reclaimed and closed. With the stream's handle not reclaimed, no copy appeared within 28 s, before that handle expired.
