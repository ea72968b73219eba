# operator7-15: a killed export left a directory that `--delete` never removed

Found by a model tester.

- **Symptom:** The directory stayed in the destination for good.
- **Cause:** It was recorded only after it was made.
- **Fix:** It is recorded first, which costs a lookup and a sync for each new directory.
- **Test:** `export/killed_export_keeps_deleted_directory.py`.
