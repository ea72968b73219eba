# clients11-7: a stale whole save after an update of the header gets no copy

- **Found by:** a tester (a model), with random turns at one file. df049876 makes the copy.
- **Shows as:** a colleague's edit, which the editor's computer has never read, is only in history, with a notice.
- **Cause:** Not traced. The read of the header counts as a load, since the device read no more before. The whole save has the editor's own header, which the comparison probably takes for a kept change.
- **Expected failure:** `stale_saves/stale_whole_save_after_record_update_gets_no_copy.py`.
