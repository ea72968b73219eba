# journal-1: a stale delete discards an unread save

- **Found by:** A model that reviewed the journal; a model tester reproduced it.
- **Symptom:** A device that had loaded one version deleted a later one, and nobody was told.
- **Cause:** A delete read the load record only for a version that had just arrived.
- **Fix:** Such a delete gets a listed notice. Cost: a lookup of the load records for each deleted file.
- **Test:** `TestEveryStaleSaveIsKept` and `test/regression/run.py journal-1`. See [proof for stale saves](../stale-save-proof.md).
