# tools3-2: in a moved bucket, importing an empty object makes a renamed file unreadable

- **Found by:** a model tester of recent fixes. 5ca9c28 has it too.
- **Symptom:** An imported multipart object is renamed after a move of the bucket, and an empty object is imported at its key. Reads of the renamed file fail, and `verify` reports its content.
- **Cause:** `findCopiedID` reads one byte of the later import, which fails with status 416, as in [operator6-10](operator6-10.md).
- **Fix:** `checkVersionExists` takes an invalid range for an empty version.
- **Test:** `renames/emptied_key_hides_renamed_file_after_move.py`.
