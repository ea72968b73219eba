# clients2-5: a cut-off overwrite empties a file named like a journal

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** With `site` open for writing, an interrupted overwrite of `site-journal` left it empty. A regression from [saves1-9](saves1-9.md).
- **Cause:** The name alone made the truncation a flush.
- **Fix:** It is one only if the file has a hidden flush, a zeroed header, or SQLite's magic number.
- **Tests:** `TestOnlyRealJournalIsSavedByItsTruncation`, and `test/regression/run.py clients2-5`.
