# core5-1: a stale save replaces the file of a directory that took the path, with no copy or report

- **Found by:** A model tester of the core.
- **Symptom:** A device has read or written `next/plan.dwg`, and edits `current/plan.dwg`. A colleague renames `current` to `archive` and `next` to `current`. The save replaces the promoted file, which is then only in history.
- **Cause:** `listCandidates` in `vfs/load_record.go` returns the record under the directory ID alone, although it was made at another path. The later record at this path, in the former directory, is never read.
- **Fix:** A load record has the hash of its path. One from another path gives way to the device's record of the file that had this path, unless the device has itself written the successor since.
- **Test:** `stale_saves/stale_save_after_directory_promotion_gets_no_copy.py`, and three scenarios about promotion in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost:** One walk up the path for each lookup of a record. A user who has read both files, and saves the promoted one without loading it again, gets a needless copy.
- **Remains:** Records of older releases have no path, and a renamed ancestor changes it. A device that wrote the promoted file after its last load of the other looks like one that swaps a package.
- **Closed by [one verdict](../one-verdict.md):** That device gets a notice, unless it has renamed the directory itself.

## A directory that was replaced over an hour ago

- **Fix:** The delete of its unread files gives a notice, however late ([tree-10](tree-10.md)).
- **Test:** `replaced_directories.txt`.

## A file that the device has written

- **Fix:** That save gets a copy too, unless the device has swapped the directories itself.
- **Cost:** A Save As onto the device's own promoted file makes one needless copy.
- **Test:** A scenario of `unproven_saves.txt` expected the notice, and now demands the copy. It failed without the fix.

## A stale save over an hour after the rename

- **Fix:** The delete of the former file makes a copy, however late, if the device had only an older version of it and has written its successor.
- **Cost:** One needless copy if that user has started the file anew on purpose.
- **Test:** `directories/late_replacement_of_directory_gets_no_copy.py`, which failed before.
  A case of `replaced_directories.txt` expected the notice, and now demands the copy.
