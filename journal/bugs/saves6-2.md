# saves6-2: of two simultaneous increments in one office, the first is lost

- **Found by:** A model tester of saves.
- **Symptom:** Two devices without locks write an increment at the same offset before either closes. Both closes succeed, and the first increment is in no file, version or report.
- **Cause:** `isOverwrittenUpdate` in `vfs/overlapping_save.go` keeps a partial save only if a rewrite has replaced it. This is a remainder of [saves5-9](saves5-9.md).
- **Fix:** A partial save of one range also becomes a conflict copy if a device that has read none of it overwrites it.
- **Cost:** Programs that overwrite one record or append at one offset, with no lock or read, get a copy.
- **Test:** `test/regression/run.py saves6-2`, and `TestSimultaneousWritesInPlace`.
