# access-16: `.sitefs-versions` skipped the nearest ancestor's ACL

- **Found by** a model tester of users and ACLs, on real processes.
- **Symptom.** A deleted file in a restricted directory was readable through the `.sitefs-versions` of a higher one.
- **Cause.** The ancestor was looked up on the virtual path.
- **Fix.** It is looked up on the real path.
- **Test.** `TestVersionsPathNeedsTheACLOfTheNearestAncestor`, and the regression script.
