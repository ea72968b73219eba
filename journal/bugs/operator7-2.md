# operator7-2: a resumed import adopted deleted keys

Found by a model tester.

- **Symptom:** Keys that were deleted between two runs became files.
- **Cause:** The interrupted run's inventory was imported before the new listing, and an adoption stayed although its version was gone.
- **Fix:** Every run discards the old inventory. It listed the whole bucket again anyway, so that costs nothing. A version that is gone at its HEAD request is skipped.
- **Test:** `import/resumed_import_adopts_deleted_keys.py`, `TestRunAfterAnInterruptionSkipsDeletedKeys`.
