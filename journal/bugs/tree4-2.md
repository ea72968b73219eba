# tree4-2: `export --path` missed flushed saves in a renamed directory

- **Found by:** a model tester of the fixes.
- **Showed as:** exit code 0.
- **Cause:** it compared the path at the time of the flush.
- **Fix:** it compares the present path too, also for unstored changes.
- **Cost:** a lookup of each ancestor.
- **Test:** `export/export_of_renamed_directory_omits_flushed_save.py`, which failed before.
