# access-25: old versions stayed readable under temporary names

- **Found by** a model tester of users and ACLs, on real processes.
- **Symptom.** `~WRL0001.tmp` in `.sitefs-versions` gave a revoked user the document.
- **Cause.** The search for later ACLs only looked forward from the temporary name.
- **Fix.** A version that was moved to a temporary name or directory also needs the ACLs of the name that it came from.
- **Test.** `TestRevocationFollowsReusedBackupAndTemporaryNames`, and the regression script.
