# access-6: a revocation did not follow a rename to a backup name

- **Found by** a model tester of users and ACLs, on real processes.
- **Symptom.** After `fees.xlsx` was renamed to `fees.bak` and restricted, its versions stayed readable at the old name.
- **Cause.** The search for later ACLs never followed a rename to a backup name.
- **Fix.** It follows one unless a save at the old name came within a minute.
- **Test.** `TestRevocationFollowsReusedBackupAndTemporaryNames`, and the regression script.
