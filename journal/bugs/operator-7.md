# operator-7: `restore --user` deleted a file that the user had only moved

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** The file ended under no name, with exit code 0.
- **Cause.** A name's first version counted as the creation of the file.
- **Fix.** Before a delete, `FindOrigin` follows the file back. The delete needs a new file, or an origin that is readable and within the restored path. Otherwise the file is skipped.
- **Test.** `TestRestoreKeepsAMovedFileThatItDoesNotRestoreElsewhere`, and the regression script.
- **Cost.** `--delete-newer` also skips a file that was moved in from outside the path.
