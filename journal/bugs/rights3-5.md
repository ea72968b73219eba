# rights3-5: `migrate` opened a private file of a share that hides its permissions

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** Every user read the copy of a file with mode 0600, and the exit code was 0.
- **Cause:** With `nt acl support = no` or `acl_xattr:default acl style = everyone`, Samba shows an open ACL and enforces the mode.
- **Fix:** Those options, and `preexec close`, are a `source` problem. The copy is still open. Cost: none measured.
- **Test:** `migration/migration_opens_files_of_share_without_acls.py`, which the tester saw fail.
- **Expected failure for what is open:** `migration/share_without_acls_gets_open_copies.py`.
