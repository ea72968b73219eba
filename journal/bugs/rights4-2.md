# rights4-2: a file that outlives a rename and a delete misses its directory's revocation

- **Found by:** a model tester of the fix of [clients10-2](clients10-2.md). df049876 has it too.
- **Shows as:** a cut-off office renames a file, deletes it, and removes a user from the project. Another office's edit keeps the file under its old name, where that user reads it.
- **Cause:** `restrictSurvivingFile` skips the tombstone of the rename, and the delete at the new name loses no race.
- **Also seen:** the conflict copy of a racing stream write sometimes keeps the right after such an office's plain delete.
- **Expected failure:** `access/late_revocation_misses_renamed_and_deleted_file.py`.
