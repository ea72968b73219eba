# core6-4: after a snapshot, a renamed file is neither prefetched nor served in an outage

- **Found by:** A model tester of the core.
- **Symptom:** Another office renames a file that a site has cached, and the site catches up from a snapshot, behind the trimmed feed or after `rebuild-index`. The next version is not fetched, and an outage makes the file unreadable.
- **Cause:** Only a file event runs `carryNameState` in `vfs/served.go`. `resumePrefetches` skips the old name, which has a tombstone.
- **Fix:** `resumePrefetches` looks up the document of each used name that no longer has it, and carries the state there (`carryToRenamedFile`). So does an event that replaces a file by another, since one batch can hide the rename.
- **Test:** `fallback.txt`, `feed/snapshot_forgets_use_of_renamed_file.py`.
