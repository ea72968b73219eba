# rights3-4: a new file in an imported subdirectory misses a racing revocation on the project

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** The revoked user reads it.
- **Cause:** Only the changes of the file's own directory counted, and an imported one stores no ACL.
- **Fix:** If the revocation is stored first, those of the nearest directory with an ACL count. Cost: a lookup of each directory up to that one.
- **Still open:** The other order. The revocation would have to search every directory without an ACL beneath it, which can be the whole volume, while every site waits.
- **Test:** `access/new_file_in_imported_directory_misses_revocation.py`, an expected failure for that order. Its other half passes.
