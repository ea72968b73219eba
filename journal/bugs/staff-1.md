# staff-1: a revoked user read a project's deleted files once it was renamed

- **Found by:** A model that tested the page for staff.
- **Symptom:** An old link gave the history, the bytes and a restore.
- **Cause:** A path that was gone was checked against its nearest existing ancestor, and not against the file's directory.
- **Fix:** A deleted file needs the ACL of its directory under any path, and those of removed ancestors up to the first live one, over SMB and on the page.
- **Test:** `test/regression/portal/old_link_after_revocation.py`, and `TestEffectiveAccessMatchesModel`.
