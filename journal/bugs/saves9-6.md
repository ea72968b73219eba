# saves9-6: a locked stale save in flushed parts gets only an auxiliary notice

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** It replaced a locking colleague's closed save, with no read.
- **Cause:** The part that reached the colleague's bytes was measured against the version with the earlier parts, and so counted as a partial update.
- **Fix:** A locking session with unread bytes keeps the version when it writes at offset 0. If it later overwrites those bytes, it is measured against that version, which becomes the copy.
- **Remains:** A restart between the parts, without a reclaim, forgets that version, and so does a new lock for each part.
- **Test:** `test/regression/run.py saves9-5`, case `parts`, and `TestRules`.
