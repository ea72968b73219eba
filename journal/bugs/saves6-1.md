# saves6-1: a stale increment beyond the end of a shorter save gets no copy

- **Found by:** A model tester of saves.
- **Symptom:** A colleague saves a shorter version. A device that has loaded the longer one writes an increment at its end. The only file is the colleague's version, zeros and the increment, with no report.
- **Cause:** `listPatchRanges` in `vfs/stale_patch.go` clips the written ranges to the current size, so a write beyond it is not judged.
- **Fix:** That of [core6-12](core6-12.md).
- **Test:** `test/regression/run.py saves6-1`.
