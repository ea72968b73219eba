# lead-21: a stale append of the same row drops one

- **Found by:** A model tester of leads.
- **Symptom:** Two offices appended an equal row at one offset, and the file had it once.
- **Cause:** Written bytes that equal the current ones counted as kept.
- **Fix:** Beyond the end of the device's version, that gets a listed notice.
- **Test:** The scenarios in `stale_patches.txt` and `test/regression/run.py lead-21`.
