# handles5-1: a second stale patch removed an edit that the name had shown

- **Found by:** a model tester of the fixes.
- **Showed as:** the colleague had deleted the copies, and his record was then in no file.
- **Cause:** a document that is rebuilt after a later patch could take the name without a copy.
- **Fix:** only that of a first patch may. The fix of saves11-4 is undone.
- **Cost:** none beyond the bugs that the undo reopens.
- **Test:** `stale_saves/second_patch_removes_shown_edit.py`, which failed before.
