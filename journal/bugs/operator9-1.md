# operator9-1: a restore undid a user's removal if the directory had an entry for Everyone

- **Found by:** A model that tested the operator's tools and access control.
- **Symptom:** The removed user overwrote the restored file.
- **Cause:** The directory's entry for Everyone counted as admitting that user to everything.
- **Fix:** Each trustee's own entries also lose what that trustee has lost on the directory, except what it passes on to all users. Cost: none measured.
- **Test:** `portal/restore_undoes_removal_beside_everyone.py`, which failed without the fix.
