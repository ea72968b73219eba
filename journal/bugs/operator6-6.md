# operator6-6: in a moved bucket, `import` ignores a multipart upload to a deleted key (partly fixed)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A key was imported and deleted before the move, and written again after it. `import` counts it as unchanged.
- **Cause:** Without comparable ETags, `SelectCopiedVersion` takes the oldest version for the copy, even one that was written after the move.
- **Fix:** An object is no copy if its size differs from that of the deleted file.
- **Test:** `operator6/import_ignores_recreated_key_after_move.py`.
- **Still open:** An upload of equal size, or a file that was edited or collected. A move records no end time, and the import record no size. `operator6/import_ignores_equal_size_key_after_move.py` is an expected failure.
