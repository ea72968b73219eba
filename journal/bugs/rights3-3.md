# rights3-3: a file that was restored twice missed a cut-off office's revocation

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** The revoked user read it.
- **Cause:** The second restore replaced the ID of the first document.
- **Fix:** A file lists up to 8 such documents, always with the first. Cost: a lineage row for each.
- **Test:** `access/twice_restored_file_misses_revocation.py`, which the tester saw fail.
