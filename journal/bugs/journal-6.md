# journal-6: a merged stale partial save gets no copy

- **Found by:** A model that reviewed the journal; a model tester reproduced it.
- **Symptom:** A third device merged and saved a stale editor's write, and the overwritten row had only a notice, or nothing under a lock.
- **Cause:** Only the device that committed was compared with its view, and not at all if its handle was shared.
- **Fix:** Each device's writes are compared with the version that its handle was opened on.
- **Test:** `TestEveryStaleSaveIsKept` and `test/regression/run.py journal-6`. See [proof for stale saves](../stale-save-proof.md).
