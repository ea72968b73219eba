# edits1-4: a stale save that moved a row undid its delete

- **Found by:** A model tester of the fixes for stale editors.
- **Symptom:** A row that a colleague had deleted was back, with no copy.
- **Cause:** The moved row counted as an insertion into the newer version.
- **Fix:** A save does not hold a removal if it inserts the start of the removed bytes.
- **Test:** The swapped rows of `TestStaleEditOfSimilarRowsIsNeverNewer`.
