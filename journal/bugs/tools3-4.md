# tools3-4: in a moved bucket, a restore in a recreated directory gives another import's bytes

- **Found by:** a model tester of recent fixes, as a remainder of [operator6-7](operator6-7.md). 5ca9c28 has it too.
- **Symptom:** After the move, a user deletes the directory and makes it again, and the key is imported a third time. A restore to the first import exits with 0 and gives the bytes of the second.
- **Cause, from the code:** `findCopiedImportID` reads the entry in the new directory, which has no copied version.
- **Fix:** The copy's manifest names the copied version; see [provenance](../provenance.md).
- **Test:** `restore/restore_after_move_and_directory_replacement.py`.
