# reclaim-2: repeated kills mix two overlapping saves (fixed)

- **Found by:** A model tester of reclaimed handles.
- **Symptom:** Two devices save one file in place, each flushing its header first. If the gateway is killed after every step, the first save exists only under the second's header.
- **Cause:** The version that a split save has replaced is only in memory between the two closes.
- **Fix:** [That version is journaled](../held-versions.md). One kill or a disconnect had sufficed too, once each header was a version.
- **Tests:** `TestReclaimedSessionKeepsHeldVersion` and `TestLostSessionLeavesHeldVersion` in `test/scenarios`.
