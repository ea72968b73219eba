# seeds-1500013269: a second open drops the report of an overwritten unflushed save

- **Found by:** `simulate --smb --seed 1500013269 --count 1` at bc2e4f3b.
- **Showed as:** As in [seeds-35001321](seeds-35001321.md), a colleague's computer reads an unflushed save in place, overwrites it and closes. The first computer then opens the file again for writing, and only then flushes and closes its save. That is in no version and no report.
- **Cause,** from the model of `openfile` and its code: `losesUnflushedSave` is checked only in the merge of a flush. The second open has already merged the colleague's save. Without that open, the save is reported.
- **Fix:** None was tried.
- **Expected failure:** `open_files/second_open_drops_report_of_overwritten_save.py`.
