# manual-1: a racing revocation closes another file that has taken the old name (open)

- **Found by:** a model that checked [the manual's contradictions](../manual-contradictions.md) (X10).
- **Showed as:** A cut-off office restricted `fees.xlsx`. Another renamed it, and renamed a new file to that name. Both files were restricted. Release df049876 does the same.
- **Cause:** Two renames within a minute look like a save with a backup, so the new file continues the document. [links3-4](links3-4.md) separates them only if the revocation followed the rename.
- **Fix:** None was tried. Attempts in [pairs4-2](pairs4-2.md) and links3-4 lost the revocation of a real save.
- **Test:** `access/racing_revocation_closes_other_file_at_old_name.py`, an expected failure.
