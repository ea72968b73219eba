# operator6-6: in a moved bucket, `import` ignores a multipart upload to a deleted key

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A key was imported and deleted before the move, and written again after it. `import` counts it as unchanged.
- **Cause:** Without comparable ETags, `SelectCopiedVersion` takes the oldest version for the copy, even one that was written after the move.
- **Fix:** An object is no copy if its size differs from that of the deleted file.
- **Test:** `import/import_ignores_recreated_key_after_move.py`.
- **Second fix:** An upload of equal size was still ignored. The copy's manifest now lacks the deleted key; see [provenance](../provenance.md). Test: `import/import_ignores_equal_size_key_after_move.py`.
