# operator-10: `restore` took a subdirectory from another tree

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** The restore of a replaced directory gave the files of its successor's subdirectory, and exited with 0.
- **Cause.** It chose among the subdirectories of every directory that has had the parent's path.
- **Fix.** Each destination has one past directory, which is a child of its parent's.
- **Test.** `TestRestoreTakesSubdirectoriesFromTheDirectoryOfThatTime`, and the regression script.
