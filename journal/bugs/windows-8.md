# windows-8: a lock and a read hide a stale whole save

- **Found by:** A model tester with a scripted Windows client.
- **Symptom:** An editor locked the file, read it and rewrote it from an older version. Nothing was reported.
- **Cause:** Under a lock, bytes that had been read did not count as written, so the save was partial, and the lock excused it.
- **Fix:** A lock no longer changes what counts as written.
- **Test:** `TestEveryStaleSaveIsKept` and `test/regression/run.py windows-8`. See [proof for stale saves](../stale-save-proof.md).
