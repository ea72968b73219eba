# journal-5: the fifth partial save hides a colleague's edit

- **Found by:** A model that reviewed the journal; a model tester reproduced it.
- **Symptom:** After five stale partial saves in turn with a colleague, the editor overwrote an unread row in silence.
- **Cause:** The view joined its two oldest layers under the later one's content. It likewise widened over 32 ranges to one.
- **Fix:** It keeps 8 layers of 1,024 ranges. What exceeds that is unknown, so a write there gets a listed notice.
- **Test:** `TestEveryStaleSaveIsKept` and `test/regression/run.py journal-5`. See [proof for stale saves](../stale-save-proof.md).
