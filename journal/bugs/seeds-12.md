# seeds-12: one save had two conflict copies

- **Found by:** the simulation at 3f1a67f, seed 930019701.
- **Cause:** A losing queue was stored in two puts, and its rest had to leave the name to its own first part. That conflict merged the named streams of the rest into the first part.
  The result was no longer marked as a copy, so it was not removed as a duplicate.
- **Fix:** A copy that loses its name merges nothing.
- **Test:** `TestCopyThatLosesItsNameLeavesTheOtherCopyUnchanged`.
- **Later search:** No duplicate appeared in 4,000 seeds from 77,300,001, or in 1,000 with pairs from 77,400,001. That is too few to rule out a case as rare as [seeds-9107884](seeds-9107884.md), so the bug stays listed.
  Duplicates are still stored and then removed. Only a name derived from the save would make the put idempotent, and the manual's names are numbered in order. That was not built.
