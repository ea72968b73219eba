# operator6-1: `restore --delete-newer` deleted a file that had been imported three times

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `gc`, a restore to the time of the first import deleted the file and exited with code 0.
- **Cause:** History took any parent with adopted content for the first version of its name.
- **Fix:** Only an adoption is (`isAdoption` in `history/timeline.go`). Otherwise the earlier versions count as expired, and the file is skipped.
- **Test:** `restore/restore_deletes_reimported_file_after_gc.py`.
- **Cost:** No field marks an adoption without an `import_time`, so it is recognized by its ID and a save time in whole milliseconds. With a store that lists finer times, a restore to before such a file existed skips it instead of deleting it.
