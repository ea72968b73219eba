# stall2-1: uploads stall for good under an SMB fuzzer

- **Found by** a model tester of clients, in 2 of 6 runs of random saves and renames of a few files at two offices.
- **Cause,** from a dump of the pending changes in one run: both names of a swap had lost their races. One queue ended with data that a stored conflict copy already had, and so waited until all of it was ready.
  Its later rename waited for the other name, which waited for its earlier rename. The search for cycles did not know that wait. [seeds-1](seeds-1.md) is the same deadlock with a tombstone.
- **Fix:** `releaseCopyPrefix` finds that cycle, and gives the earlier changes a conflict name of their own.
- **Test:** `TestSwapIsStoredBeforeARedundantCopy`, `test/regression/run.py stall2-1`.
- **Cost:** One more conflict copy in that case.
