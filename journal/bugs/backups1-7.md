# backups1-7: `restore` into a recreated directory undid its revocation

- **Found by** a model tester of the fixes to `restore`, on real processes.
- **Symptom.** A file of a deleted directory came back with its old ACL in a new, restricted directory of that name.
- **Cause.** Only the removed directory's own ancestors were examined.
- **Fix.** A live directory at its path counts as a revocation if its ACL differs.
- **Test.** `TestRestoreAppliesTheACLOfADirectoryOnlyToFilesDeletedThere`, and the regression script.
