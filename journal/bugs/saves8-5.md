# saves8-5: a slow stale save with flushes gets no copy if the colleague's edit is near the end

- **Found by:** A model tester of saves.
- **Symptom:** A stale save rewrites a file through one handle in four parts, and each flush becomes a version. The colleague's edit in the last part gets no copy or report (B3, B13). Without pauses after the flushes it gets one. 5ca9c28 has it too.
- **Cause:** Not traced. Probably `vfs/evidence.go` judges the save once more than half is written. It then still holds her edit, so it counts as current, and the last part replaces only the device's own version.
- **Fix:** The content does not acquit a diverged save that has left bytes of the replaced version unwritten.
- **Test:** `test/regression/run.py saves8-5`.
- **Closed by [one verdict](../one-verdict.md):** A save in parts keeps its evidence until it has written every byte. Without a load record it gets a notice. The 18 variants were not run again; `stale_patches.txt` has the one with a scanner.
- **After an eviction,** the copy was only the mix that the last part replaced, if the save had begun on an unstored version. A review now copies that version from history. Test: `TestSaveInPartsCopiesAnEvictedVersion`, which failed before. Cost: the copy of the mix stays beside it.
- **Remains:** With no load record it is a Save As: see [journal-2](journal-2.md).
