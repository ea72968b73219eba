# operator-4: `restore` of deleted files undid a revocation

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** A revocation on a directory and all its files missed the deleted ones, which came back with their old ACLs.
- **Cause.** History applies the ACL of the nearest ancestor to a deleted path, and `restore` did not.
- **Fix.** If an ancestor has had a revocation since the delete, the file or directory keeps only the trustees that can read that ancestor. Doing so always was rejected: group memberships are unknown, so a private file in a group's directory would admit nobody.
- **Test.** `TestRestoreKeepsTheRevocationsOfADirectory`, and the regression script.
- **Cost.** After such a revocation, an entry for a single user that the directory admits only through a group is dropped.
- **Open:** `restore` names that user. Keeping the entry needs group memberships, which a gateway has only for local users. `access/restore_drops_grant_of_group_member.py` is the expected failure.
- **Attempt, built and not kept:** counting the local members of a group that can list the directory as its readers. The script passed. It widens what `restore` grants: a member of a group that may only list the directory would get back a full entry which the revocation had removed from the live files. That case was reasoned about, and domain users would gain nothing.
