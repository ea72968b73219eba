# core6-4: after a snapshot, a renamed file is neither prefetched nor served in an outage (open)

- **Found by:** A model tester of the core.
- **Symptom:** Another office renames a file that a site has cached, and the site catches up from a snapshot, behind the trimmed feed or after `rebuild-index`. The next version is not fetched, and an outage makes the file unreadable.
- **Cause:** Only a file event runs `carryNameState` in `vfs/served.go`. `resumePrefetches` skips the old name, which has a tombstone.
- **Fix:** None tried.
- **Test:** `test/regression/run.py core6-4`, an expected failure.
