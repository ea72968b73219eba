# conflicts-7: a file goes backwards for new opens

- **Found by:** a model tester of the area `conflicts`.
- **Symptom:** After an outdated handle flushed a tag or unchanged bytes, opens read the old data for a second.
- **Cause:** Readers got any draft, and the merge came only with its publication.
- **Fix:** `findCurrentCopy` never selects the unchanged data of an outdated base. A flush on such a base compares the data.
- **Tests:** `TestFlushOfOutdatedHandleKeepsNewerData`, and `test/regression/run.py conflicts-7`.
- **Costs and limits:** That flush can take the 3 s of a comparison.
