# saves8-3: a stale patch of the last field gets no copy

- **Found by:** A model tester of saves.
- **Symptom:** Two offices load a file. Ana sets its last field to 50, and Ben to 150 without a read. Her edit gets no copy or report (B3, B13).
- **Cause:** `isInsertion` in `vfs/stale_patch.go` takes his write for an insertion before hers. It is a regression of the fix for [saves7-5](saves7-5.md). 5ca9c28 has it too.
- **Fix:** The change that caused it is undone, so [saves7-5](saves7-5.md) is open.
- **Test:** `test/regression/run.py saves8-3`.
