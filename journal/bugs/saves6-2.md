# saves6-2: of two simultaneous increments in one office, the first is lost (open)

- **Found by:** A model tester of saves.
- **Symptom:** Two devices without locks write an increment at the same offset before either closes. Both closes succeed, and the first increment is in no file, version or report.
- **Cause:** `isOverwrittenUpdate` in `vfs/overlapping_save.go` keeps a partial save only if a rewrite has replaced it. This is a remainder of [saves5-9](saves5-9.md).
- **Fix:** None tried.
- **Test:** `test/regression/run.py saves6-2`, an expected failure.
