# tools3-3: an undone and repeated rename to an archive name loses another office's edit

- **Found by:** a model tester of recent fixes, as a remainder of [core6-7](core6-7.md). 5ca9c28 has it too.
- **Symptom:** An office edits a file, renames it to a new archive name and saves a new file by temporary file. A cut-off office renames the file there, back, and there again. The edit is under no name.
- **Cause, from the code:** Each rename gets a new data ID, so `hasOtherData` takes equal bytes for an earlier use of a backup name.
- **Fix:** Equal content is no earlier use of the name, whatever its data ID.
- **Test:** `renames/undone_archive_rename_loses_edit.py`.
- **Closed by [one verdict](../one-verdict.md):** A rename that was undone is no use of a backup name.
