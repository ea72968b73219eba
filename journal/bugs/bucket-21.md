# bucket-21: `gc` deleted a marked version of a file that exists

- **Found by** a model tester of the bucket and backups, on real processes.
- **Symptom.** The file had been renamed twice, and the name in between was reused and deleted.
- **Cause.** `isFileGone` followed only the current row of each later name.
- **Fix.** It follows every tombstone in those names' objects.
- **Test.** `TestMarkedVersionIsKeptWhileItsFileExistsUnderAThirdName`, and the regression script.
