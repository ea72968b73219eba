# suspect-7: a change beside a flushed overwrite publishes half of it

- **Found by:** a tester (a model).
- **Showed as:** another office read 16,384 of 262,144 bytes after the saving computer wrote `.DS_Store`.
- **Cause:** a later change in the directory published every earlier draft of that client. The close of a named stream did the same.
- **Fix:** only a flush or close of the data, or 20 s without a write, publishes a draft whose device has gone on with that save. That covers a save in place from offset 0 too.
- **Cost:** the later change can appear before such a flush. A change between the flush and the next write still publishes it, since a finished save sends the same requests.
- **Test:** `open_files/change_beside_flushed_overwrite_publishes_half.py` and `TestNoOtherChangePublishesHalfOfFlushedSave`.
- **Later:** a save in place is held for at most 20 s ([saves9-9](saves9-9.md)).
- **Second fix:** a change between the first flush of an open overwrite and its next write waits for that write or the close, until the draft is 1 s old and the timer could publish it anyway. A change of a disposable file other than a lock file publishes no other draft.
  A program that keeps its flushed overwrite open and then changes the directory waits up to 1 s ([handles3-3](handles3-3.md)). A save in place is covered only against disposable files, since a database's header sends the same requests.
  `open_files/change_directly_after_flush_publishes_half.py` failed before. `TestChangeDirectlyAfterFlushPublishesNoHalfOverwrite` covers the wait.
- **Expected failure:** `open_files/change_after_flush_in_place_publishes_half.py` shows the save in place.
