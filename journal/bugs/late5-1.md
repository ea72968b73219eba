# late5-1: a dismissal before the author's close discards an overwritten, unflushed save

- **Found by:** a model tester, in the fix of the double report of [seeds-35001321](seeds-35001321.md). df049876 never keeps that content.
- **Shows as:** a colleague's close keeps an unflushed save as a cut-off save, and an operator dismisses it. The author's close then succeeds, and reports nothing.
- **Cause:** `Session.keptCounter` outlives the report that it stands for.
- **Test:** `open_files/dismissal_before_close_discards_unflushed_save.py`.
- **Fix:** That change is undone, so the content is reported twice again.
