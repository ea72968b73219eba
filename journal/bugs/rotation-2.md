# rotation-2: a revoked user can download a deleted backup with an unrecognized name

- **Found by:** a model tester.
- **Symptom:** Blender renames `merger.blend` to `merger.blend1`. Once that is deleted, a revocation on `merger.blend` does not close it.
- **Cause:** Archiving a file and saving a new one at its name sends the same requests. So the new file starts a branch (`replica/branch.go`), whose ACL does not bind the renamed one.
- **Why it is open:** Ignoring the branch would hide a deleted archive from those who could read it. A new name pattern needs a trace of the application, and this script only imitates one.
- **Workaround:** Revoke the access on the directory, or on the backups before they are deleted.
- **Expected failure:** `unrecognized_backup_is_shown_to_revoked_user.py`.
