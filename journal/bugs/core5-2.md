# core5-2: a stale save through a backup directory or an unrelated name counts as a log rotation, with no copy or report

- **Found by:** A model tester of the core.
- **Symptom:** A stale device has appended to the current version unread, or a colleague has renamed its other file onto the name. It moves the document aside, writes the new one and deletes the old. The other edit is only in history.
- **Cause:** `isRotation` in `vfs/evidence.go` (76b206a) skips the check of core3-1 for any rename away, and the later delete counts as one of own data.
- **Fix:** Only a device that has never read the file rotates it, and only if no rename or gateway has put the data there.
- **Test:** `stale_saves/stale_save_taken_for_rotation_gets_no_copy.py`. `databases_and_logs/log_rotation_makes_copy.py` still passes.
- **Cost:** A device that has read an earlier version of a log, appends unread and rotates it gets a needless copy again.
- **Second fix:** An editor that created the document has never read it either. So if such a device deletes the former file unread within five minutes, that gets a copy. Two scenarios about rotation in `kept_evidence.txt` show it.
- **Remains:** That editor, if it keeps the former file until its next save replaces it.
- **Not reproduced** on real processes. The creator appended unread to a colleague's version, renamed it to `backups/notes.txt` or `k3Jx9a`, and wrote the document again. Its next save renamed over the former file, deleted it first, or overwrote it. The 16 variants had the colleague in the same or another office, a delay of 0 s, 35 s or 6 minutes (by a clock step), and a reload or an append between the saves. Each made a conflict copy beside the former file.
- **Closed:** Two scenarios in `presumed_saves.txt` now require that copy.
