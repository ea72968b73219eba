# saves8-2: increments of a header counter in turn get a needless copy (open)

- **Found by:** A model tester of saves.
- **Symptom:** A device has loaded a file. After a colleague's increment it reads the first 4 or 8 KiB, and writes the next value. The counter is right, but a conflict copy appears (C36).
- **Cause:** `listPatchRanges` in `vfs/stale_patch.go` takes the application's buffered read for that of a page cache. It is a regression of the fix for [saves7-9](saves7-9.md).
- **Fix:** None tried.
- **Test:** `test/regression/run.py saves8-2`, an expected failure.
