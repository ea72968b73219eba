# access-24: an ACL for new data opens the old version

- **Found by:** a model tester of the area `access`.
- **Symptom:** A public file was copied with its ACL over a private one, whose content then became readable.
- **Cause:** The change applied to the version being replaced.
- **Fix:** During an overwrite, that version gets only what both descriptors grant. The rest follows the new version (`vfs/deferred_metadata.go`).
- **Tests:** `TestGrantDuringOverwriteWaitsForItsData`, and `test/regression/run.py access-24`.
- **Costs and limits:** A crash before the new data is flushed loses the grant with that data ([clients2-13](clients2-13.md)).
