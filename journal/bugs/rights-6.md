# rights-6: a directory's grant opened deleted and overwritten imported content

- **Found by:** A model that tested access rights.
- **Symptom:** A user who was added to a directory read imported content that had been removed while it was closed to them.
- **Cause:** Such a version stores no descriptor, and inherited that of today's directories.
- **Fix:** It lacks the rights that those have gained since it was replaced, by their lists of changes. For a list that has been cut short, see rights2-3.
- **Remains:** A removed denial is not reconstructed. A live imported file, or a directory without an ACL of its own, that is moved into a more open directory inherits there.
- **Test:** `test/regression/access/grant_opens_deleted_import.py`.
- **Second fix:** From format version 5, the save or delete that replaces such a version records what it inherited, in its entry object, and history uses that. Cost: one descriptor in that object and its feed record.
  Only what df049876 replaced is still reconstructed. `access/move_opens_deleted_import.py` failed without the fix.
- **Third fix:** That reconstruction follows the former locations of the version's directories, to the path that they had when it was replaced. Cost: one scan of the former locations for each directory on the path that has been moved or renamed since.
  `access/move_opens_import_deleted_by_previous_release.py` failed without it, and `access/move_keeps_open_import_of_previous_release.py` shows that open content stays open.
- **Expected failure:** `access/removed_denial_opens_import_of_previous_release.py` shows a denial that is removed after a delete by df049876.
