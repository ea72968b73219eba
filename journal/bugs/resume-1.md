# resume-1: writes in place keep failing after a cut-off overwrite

- **Found by:** A model tester of the fix of [clients6-14](clients6-14.md). 9e351ba does not have it.
- **Symptom:** After a disconnect, stop or kill within an overwrite, all 4 attempts to append or update in place failed in each of 18 cases.
- **Cause:** Only a read-only handle counted as a load, and the guard outlasted the version that it protects.
- **Partial fix:** A load through the writing handle ends the guard, and so does another client's save. 12 of the cases pass. The record has room for 6 bits of the data ID, so one such save in 64 leaves the guard on.
- **Open:** An append to the unchanged file, also after a load that precedes the first error. It sends the requests of a resumed copy, which must fail.
- **Tests:** `TestLostRewriteIsGuardedOnlyUntilAnotherClientSaves` and one case of `TestLostRewriteCannotBeResumedUntilClientStartsAgain` failed before. `test/regression/run.py resume-1` shows the rest.
- **Why the rest stays:** A file server keeps the written prefix, which is right for both a resumed copy and an append. Showing that prefix to the client of the cut-off save was considered, and not built.
  `curl -C -` takes its offset from a query of the size before it opens the file, and so does a program that reloads the document and must get the last version. So that query has one answer, the last version's size.
  After it, the resumed copy and the append both open the file and write at that size. Accepting the write stores a mix for the first.
- **Second fix:** If the cut-off save is longer than the file and has other bytes than the append, the append is no resumed copy, and ends the guard. The first open after the loss still gets the error. See [clients6-14](clients6-14.md) for the test and the cost.
  `interrupted_saves/appends_fail_after_cut_off_overwrite.py` failed before. `appends_fail_after_short_cut_off_overwrite.py` shows the rest, as an expected failure.
