# clients5-6: an overwrite that sets an ACL erases both racing grants

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** A grant during an overwrite, and another office's grant that arrives before the CLOSE, are both gone afterwards, with no report.
- **Cause:** `applyDeferredMetadata` in `vfs/deferred_metadata.go` intersects the two descriptors with `merge.Restrict`, and does not merge their changes.
- **Fix:** The waiting descriptor and the current one are merged like the changes of two sites (`merge.RebaseDescriptor`), also in recovery.
- **Test:** `test/regression/run.py clients5-6`.
