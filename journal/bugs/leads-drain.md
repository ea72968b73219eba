# leads-drain: a cut-off save of a damaged file kept `drain` from ending

- **Found by** a model tester of the operator's tools.
- **Cause:** Since [operator1-4](operator1-4.md) a drain waits for cut-off saves, and the upload of one whose stored base is damaged failed for ever.
- **Fix:** After 5 minutes without a repair, it is stored with every written byte and zeros for what is unreadable, as an edit of a damaged file is. Its report says so.
- **Test:** `TestCutOffSaveOfADamagedFileLeavesTheBacklog`.
- **Cost:** A later repair of the base no longer completes it.
