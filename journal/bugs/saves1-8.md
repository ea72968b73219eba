# saves1-8: a save in place goes on after a lock has refused one write

- **Found by:** a tester (a model).
- **Cause:** an update that skips a locked record sends the same kind of requests, and must be saved. The replaced version was only reported.
- **Fix:** if a device without a lock has replaced over half of the file, in one run from offset 0 with the refused writes, its FLUSH and CLOSE fail until it repeats them. The file is then a cut-off save.
- **Cost and limits:** a bulk update without locks that skips a locked record gets that error. Up to half of the file, as in `TestLockConflictFailsOnlyARewrite`, it is an update, with the notice.
- **Test:** `conflicts/lock_conflict_mixes_save_in_place.py` and `TestSaveInPlaceFailsUntilWriteRefusedByLockIsRepeated`, which failed before.
- **Expected failure for what remains:** `conflicts/lock_conflict_mixes_partial_save_in_place.py`. A save that also truncated the file to the half that it wrote left the old version.
