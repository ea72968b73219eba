# backups1-5: `restore` locked users out of a moved file

- **Found by** a model tester of the fixes to `restore`, on real processes.
- **Symptom.** A revocation on the directory that the file had left was applied to it. The fix of operator-4 caused this.
- **Cause.** Any tombstone at the version's name counted as a delete.
- **Fix.** Only the directory in which the file was finally deleted counts.
- **Test.** `TestRestoreAppliesTheACLOfADirectoryOnlyToFilesDeletedThere`, and the regression script.
