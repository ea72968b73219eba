# handles5-3: after a preview, a second save was in no whole document

- **Found by:** a model tester of the fixes.
- **Showed as:** the name had a mix, and the copy only the first save.
- **Cause:** the second fix of saves9-8 took a preview for a read of the record.
- **Fix:** that fix is undone.
- **Cost:** none beyond the bugs that the undo reopens.
- **Test:** `stale_saves/second_save_after_preview_reads_first.py`, which failed before.
