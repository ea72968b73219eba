# edits1-3: a stale save through several handles made no copy

- **Found by:** A model tester of the fixes for stale editors.
- **Symptom:** Four times open, write a quarter, close replaced every byte with no copy.
- **Cause:** Partial writes were added up only within one working copy.
- **Fix:** The sum outlasts the working copy by a minute, and continues in a handle that has read nothing.
- **Test:** "a stale save that opens the file for each part is judged as a whole" in `test/scenarios/testdata/kept_evidence.txt`.
