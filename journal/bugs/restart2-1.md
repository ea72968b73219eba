# restart2-1: after a restart a reader never gets a flushed append

- **Found by:** a tester (a model).
- **Showed as:** a reclaimed reader of a log kept the old end of file until somebody wrote again. df049876 passes.
- **Cause:** recovery now leaves a draft unpublished, but compared the reader's version only with the one that the name shows.
- **Fix:** `readsOutdatedData` also compares it with the current draft.
- **Cost:** such a reader loses its lease at the restart.
- **Test:** `TestRecoveredReaderKnowsOfUnpublishedFlush`, and `test/regression/run.py restart2-1`.
