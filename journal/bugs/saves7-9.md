# saves7-9: a stale patch of the first page gets no copy

- **Found by:** A model tester of saves.
- **Symptom:** Two offices load a file and patch one field of its header. The second client's cache reads the page before the single write. That read counts, against docs/consistency.md, and the first edit gets no copy or report (B3, B13).
- **Cause:** `listPatchRanges` in `vfs/stale_patch.go` counts a page read if the single write starts at offset 0. It is a regression of the fix for [saves6-10](saves6-10.md). The script imitates a page cache: four such patches from the Linux client did get copies.
- **Fix:** A read for a single write within the first page does not count either.
- **Test:** `test/regression/run.py saves7-9`.
