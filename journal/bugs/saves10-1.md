# saves10-1: a whole read through two handles makes a needless copy

- **Found by:** A model tester of the fix of [saves9-7](saves9-7.md), which caused it.
- **Cause:** A later read of under half the file left the record's unloaded ranges as they were.
- **Fix:** A handle subtracts its reads when it closes. Cost: one lookup at the close of each handle that has read part of a file.
- **Test:** `test/regression/run.py saves10-1`, which failed before, and `stale_patches.txt`.
- **Second fix:** The record also keeps the ranges of smaller reads that precede the load, and the check adds those of open handles. Cost: one unsynced write when such a handle closes. Test: four cases of `stale_patches.txt`.
