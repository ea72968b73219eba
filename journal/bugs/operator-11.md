# operator-11, bucket-18: `restore` deleted a renamed file whose old name had expired

- **Found by** a model tester of the operator's tools, and one of the bucket and backups, on real processes.
- **Symptom.** One file deleted, none restored, exit code 0.
- **Cause.** That of [operator-7](operator-7.md).
- **Fix.** As there. An old name without versions counts as expired if the time is before the collector's cutoff.
- **Test.** `TestRestoreKeepsARenamedFileWhoseOldNameWasCollected`, and the regression script.
