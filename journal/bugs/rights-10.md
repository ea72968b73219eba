# rights-10: a merged mkdir gave one user a colleague's directory

- **Found by:** A model that tested access rights.
- **Symptom:** The colleague's directory got the other's owner and private ACL.
- **Cause:** The merge compared only the descriptor of the mkdir, and moved the pending ACL change to the existing directory.
- **Fix:** A make with a pending change of its ACL or owner does not merge into a directory of another owner, unless that already has the result.
- **Test:** `test/regression/access/merged_mkdir_takes_over_directory.py`.
