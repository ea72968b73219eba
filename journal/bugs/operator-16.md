# operator-16: `restore` hung behind an edit of a damaged file

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** No output for 150 s.
- **Cause.** It waited for every pending change beneath the path, and that one waits for a repair.
- **Fix.** It does not wait for files with a damage report. Its save replaces the edit, which the uploader keeps as history or as a cut-off save. `--user` skips the file.
- **Test.** `TestRestoreReplacesAnEditThatWaitsForARepair`, and the regression script.
