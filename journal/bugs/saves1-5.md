# saves1-5: Linux still publishes an empty file in mid-save

- **Found by:** a model tester of the area `saves1`.
- **Symptom:** After `rm` and a create, or with `ftruncate` before the writes.
- **Cause:** The fix of [clients-2](clients-2.md) covered only the first flush of an overwrite.
- **Fix:** It covers a create after a delete, and the flush before the next change of size.
- **Tests:** `TestLinuxRecreateAndResizeSaveNothing`, and `test/regression/run.py saves1-5`.
