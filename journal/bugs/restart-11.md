# restart-11: a restart or pause splits a stale locked save

- **Found by:** A model tester of restarts.
- **Symptom:** The first flush of a stale locked save was published alone, and left only an auxiliary notice.
- **Cause:** The lock excused that part. Recovery also compared no contents, so it could give no copy for a partial save.
- **Fix:** A lock excuses only bytes that were read, and recovery compares like any save. Cost: up to 3 s for each comparison at a start.
- **Test:** `TestEveryStaleSaveIsKept` and `test/regression/run.py restart-11`. See [proof for stale saves](../stale-save-proof.md).
