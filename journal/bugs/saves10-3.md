# saves10-3: authors beyond a replaced directory's 16th file are not told

- **Found by:** A model tester of the fix of [journal-8](journal-8.md).
- **Cause:** The last notice of a tree stood for all further files, whoever had saved them.
- **Fix:** Each further author gets one. Cost: one report for each of them.
- **Test:** `test/regression/run.py saves10-3`, which failed before.
