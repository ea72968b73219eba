# core5-8: a stale save discards an edit that a colleague has flushed under a byte-range lock

- **Found by:** A model tester of the core.
- **Symptom:** The edit is a hidden draft. A stale save in the same office gets no copy and no report. After a save in place the acknowledged edit is not even in history; after one by renames it is only in that of the temporary name.
- **Cause:** `publishReplacedDraft` and `saveBeforeRename` in `vfs/commit.go` leave a hidden draft unpublished, so no verdict is about it, and the next seal replaces it.
- **Fix:** Another device's draft, even a hidden one, becomes a version before a save step renames the file aside, and before writes that replace its bytes unread are flushed or closed. Those writes are then not hidden by that device's lock, or its next flush would absorb them unjudged.
- **Tests:** `TestStaleSaveCopiesEditThatWasFlushedUnderLock`, and `stale_saves/stale_save_discards_flush_under_lock.py`.
- **Costs and limits:** Such a save shows other offices the colleague's unfinished update. A partial write by a device that locks too is a database's update, and joins the draft as before.
