# operator6-7: in a moved bucket, a restore gives the bytes of another import

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Two multipart objects of equal size were imported at one key before the move, and a third after it. A restore to the first succeeds, with the bytes of the second.
- **Cause:** `findCopiedID` knows only the last import of a key. Once that is newer than the copy, the copied version stands in for any earlier one.
- **Fix:** `findCopiedImportID` reads the copied entry object of the name. If its head is an import, the copied version stands in only for that one.
- **Cost:** In a copy, up to three more requests for the first read of an earlier import without a matching ETag.
- **Test:** `restore/restore_after_move_gives_other_import.py`. `restore/restore_after_move_gives_copied_import.py` checks that the second stays restorable.
- **Second fix:** If a user had changed that name, its head did not identify the last import. The copy's manifest does; see [provenance](../provenance.md). Test: `restore/restore_of_edited_import_after_move.py`.
