# operator-8: a renamed file lost its history to a copy at its old name

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** `versions` listed the unrelated copy, and none of the file's saves.
- **Cause.** The renamed version was taken to be the newest one with equal content.
- **Fix.** `findRenamed` takes the tombstone or equal version that is nearest to the rename.
- **Test.** `TestRenamedFileKeepsItsHistoryWhenACopyTakesItsOldName`, and the regression script.
