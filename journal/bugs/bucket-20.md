# bucket-20: `gc` deleted an open earlier version

- **Found by** a model tester of the bucket and backups, on real processes.
- **Symptom.** A read through `.sitefs-versions` failed after a collection.
- **Cause.** History handles held no reference to their content.
- **Fix.** They hold it until they close, as ordinary handles do.
- **Test.** `TestCollectionKeepsAnOpenEarlierVersion`, and the regression script.
