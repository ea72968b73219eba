# core5-8: a stale save discards an edit that a colleague has flushed under a byte-range lock

- **Found by:** A model tester of the core.
- **Symptom:** The edit is a hidden draft. A stale save in the same office gets no copy and no report. After a save in place the acknowledged edit is not even in history; after one by renames it is only in that of the temporary name.
- **Cause:** `publishReplacedDraft` and `saveBeforeRename` in `vfs/commit.go` leave a hidden draft unpublished, so no verdict is about it, and the next seal replaces it.
- **Fix:** None yet.
- **Test:** `core5/stale_save_discards_flush_under_lock.py`.
