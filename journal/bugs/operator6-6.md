# operator6-6: in a moved bucket, `import` ignores a multipart upload to a deleted key (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A key was imported and deleted before the move, and written again after it. `import` counts it as unchanged.
- **Cause:** Without comparable ETags, `SelectCopiedVersion` takes the oldest version for the copy, even one that was written after the move.
- **Test:** `operator6/import_ignores_recreated_key_after_move.py`, an expected failure.
