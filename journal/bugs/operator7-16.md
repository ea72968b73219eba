# operator7-16: a failed `gc` hid versions that still existed

- **Found by:** a model tester of the operator's tools.
- **Showed as:** after a run with a short retention had failed and deleted nothing, `restore` said that the bucket no longer held them.
- **Cause:** the cutoff in the feed never decreased.
- **Fix:** a run that ends before it deletes a version appends a withdrawal, which restores the previous cutoffs unless another run has started. It needs format version 5.
- **Cost:** an interrupted run takes up to 5 s longer to exit.
- **Test:** `collection/failed_gc_hides_versions.py`, which failed before.
- **What remains:** a killed run withdraws nothing.
- **Expected failure for what remains:** `collection/killed_gc_hides_versions.py`.
