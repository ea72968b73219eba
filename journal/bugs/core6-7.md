# core6-7: two renames to one archive name lose an edit if a new file follows by temporary file (open)

- **Found by:** A model tester of the core.
- **Symptom:** Two offices each edit `hours.xlsx`, rename it to `hours week 12.xlsx`, and save a new `hours.xlsx` by temporary file. The earlier edit is only in history.
- **Cause:** The new file continues the document, so `AreRacingBackups` in `conflict` takes both archives for backups, and `classifyBackup` finds the loser redundant although its successor does not build on it. This is a remainder of [conflicts-2](conflicts-2.md).
- **Fix:** None tried.
- **Test:** `test/regression/run.py core6-7`, an expected failure.
