# rights2-5: a new file that was moved missed a racing revocation on its directory

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** The revoked user kept a file that a cut-off office had created and then moved within the project.
- **Cause:** The fix of rights-7 skipped moved files, because their stamp is that of another directory.
- **Fix:** The apply function compares the file with the directory in which it was created, or with its present one if that is not stored.
- **Test:** `test/regression/access/moved_new_file_misses_directory_revocation.py`.
