# operator8-1: a read-only share failed the cut-over

- **Found by:** A model that tested the operator's tools.
- **Symptom:** With share permissions of Everyone: Read, each cut-over exited with 3.
- **Cause:** The check demanded that everyone can change files.
- **Fix:** A share also passes if everyone can read it and only administrators can change it.
- **Test:** `migration/read_only_share_fails_cut_over.py`, `TestSharePermissionsMustAdmitAllUsersEqually`.
