# operator9-12: the files that import makes for a rewritten key missed a cut-off office's revocation

- **Found by:** A model that tested the operator's tools and access control.
- **Symptom:** The revoked user read the conflict copy, or the file that returned after a delete or a rename.
- **Cause:** The new file got the revocations that were known then, but was in no lineage.
- **Fix:** From format version 5 it joins the lineage of its key's document, as in [operator9-7](operator9-7.md). Cost: a lineage row for each such file.
- **Test:** `import/import_copy_misses_cut_off_revocation.py`, which failed without the fix.
