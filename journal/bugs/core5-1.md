# core5-1: a stale save replaces the file of a directory that took the path, with no copy or report

- **Found by:** A model tester of the core.
- **Symptom:** A device has read or written `next/plan.dwg`, and edits `current/plan.dwg`. A colleague renames `current` to `archive` and `next` to `current`. The save replaces the promoted file, which is then only in history.
- **Cause:** `listCandidates` in `vfs/load_record.go` returns the record under the directory ID alone, although it was made at another path. The later record at this path, in the former directory, is never read.
- **Fix:** None yet.
- **Test:** `core5/stale_save_after_directory_promotion_gets_no_copy.py`.
