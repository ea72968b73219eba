# migrate-8: `migrate` removes the access of a group that a closed Samba directory does not name (open)

- **Cause:** The ACLs beneath a directory that not everyone may traverse are reduced to the users and groups that its own ACL names. A member of both groups loses the subdirectory, which is reported. See [migration](../migration.md).
- **Expected failure:** `migration/closed_parent_removes_grant_of_subdirectory.py`.
