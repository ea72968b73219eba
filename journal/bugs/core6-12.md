# core6-12: a stale increment beyond the end of a shorter version mixes both saves

- **Found by:** A model tester of the core.
- **Symptom:** Two offices load a document. One saves a shorter version, and the other an increment at the end that it loaded. The file is then the shorter version, zeros and the increment. Neither save is whole in any file, and nothing is reported.
- **Cause:** `listPatchRanges` in `vfs/stale_patch.go` clips the writes to the current size, so the fix of [core6-1](core6-1.md) finds nothing overwritten.
- **Fix:** A write that starts beyond the current end, and no further than the loaded one, diverges.
- **Test:** `test/regression/run.py core6-12`.
