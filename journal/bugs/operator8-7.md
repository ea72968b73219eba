# operator8-7: a hard link in a closed directory closes the copy of a public file

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Nobody could read the copy, and each run exited with 3 and a `link` finding.
- **Cause:** Samba gives a hard link and a symbolic link the same file ID.
- **Fix:** None; **open**. The link count does not decide it: a symbolic link's target can have a hard link outside the share, and assuming a hard link would expose it.
- **Test:** `migration/hard_link_closes_public_file.py`, an expected failure.
