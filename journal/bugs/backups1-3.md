# backups1-3: the fix of access-5 missed a rename within a directory

- **Found by** a model tester of the fixes to history, on real processes.
- **Symptom.** A revocation did not close the history of a renamed file whose old name was reused in the same directory.
- **Cause.** The tombstone was left out as a step of a save if the new file had the same document ID, which any quick reuse of a name gives it.
- **Fix.** Only a delete, or a rename to a backup or temporary name, can be a step of a save.
- **Test.** `TestRevocationFollowsReusedBackupAndTemporaryNames`, and the regression script.
