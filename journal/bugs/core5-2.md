# core5-2: a stale save through a backup directory or an unrelated name counts as a log rotation, with no copy or report

- **Found by:** A model tester of the core.
- **Symptom:** A stale device has appended to the current version unread, or a colleague has renamed its other file onto the name. It moves the document aside, writes the new one and deletes the old. The other edit is only in history.
- **Cause:** `isRotation` in `vfs/evidence.go` (76b206a) skips the check of core3-1 for any rename away, and the later delete counts as one of own data.
- **Fix:** None yet.
- **Test:** `core5/stale_save_taken_for_rotation_gets_no_copy.py`.
