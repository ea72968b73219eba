# operator9-7: a restored or recovered file missed a cut-off office's revocation

- **Found by:** A model that tested the operator's tools and access control.
- **Symptom:** The revoked user read the restored file and its later saves.
- **Cause:** The file was a new document in no lineage.
- **Fix:** From format version 5 it joins the lineage of its content, and lists the access changes that its site showed, so that only unseen ones reach it. Cost: a lineage row for each such file,
  and it is subject to [journal-25](journal-25.md).
- **Test:** `access/restored_file_misses_cut_off_revocation.py`, which failed without the fix.
