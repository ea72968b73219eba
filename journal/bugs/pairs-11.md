# pairs-11: a forced primary stopped when the store returned

- **Found by** the model tester of pairs.
- **Cause:** It had chosen the epoch of its dead peer's record, and lost the tie by name.
- **Fix:** A forced takeover skips one epoch. Two members that were each forced without seeing the other can still tie.
- **Test:** `TestForcedPrimaryOutlastsTheOutage`.
