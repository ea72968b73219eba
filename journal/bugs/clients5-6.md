# clients5-6: an overwrite that sets an ACL erases both racing grants

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** A grant during an overwrite, and another office's grant that arrives before the CLOSE, are both gone afterwards, with no report.
- **Cause:** `applyDeferredMetadata` in `vfs/deferred_metadata.go` intersects the two descriptors with `merge.Restrict`, and does not merge their changes.
- **Fix:** None yet.
- **Test:** `test/regression/run.py clients5-6`, an expected failure.
