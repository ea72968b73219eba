# operator8-7: a hard link in a closed directory closed the copy of a public file

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Nobody could read the copy, and each run exited with 3 and a `link` finding.
- **Cause:** Samba gives a hard link and a symbolic link the same file ID.
- **Rejected:** The link count. A symbolic link's target can have a hard link outside the share, and assuming a hard link would expose it.
- **Fix:** A run on the Samba server asks its disk which names are symbolic links. Cost: one `lstat` for each file. On another host the copy is still closed, with a report.
- **Test:** `migration/hard_link_closes_public_file.py`, which failed before the fix.
- **Expected failure for what is open:** `migration/remote_run_closes_public_file_with_hard_link.py`.
