# rights3-6: a conflict copy of a new file missed a late revocation on its directory

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** The revoked user read the copy.
- **Cause:** A copy had no creation sequence.
- **Fix:** It takes that of its original. Cost: none measured.
- **Test:** `access/copy_of_new_file_misses_directory_revocation.py`, which the tester saw fail.
