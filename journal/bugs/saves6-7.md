# saves6-7: a table that two devices update without locks gets a needless copy

- **Found by:** A model tester of saves.
- **Symptom:** In turn, two devices of one office read a header, rewrite it, append a row and flush, with their handles open. A conflict copy appears. It is a regression of the fix for [core6-1](core6-1.md).
- **Cause:** `listPatchRanges` ignored the second device's read, because it was of a draft that became the base only later.
- **Fix:** 51f1276a counts those reads.
- **Test:** `test/regression/run.py saves6-7`.
