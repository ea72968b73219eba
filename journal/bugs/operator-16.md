# operator-16: `restore` hung behind an edit of a damaged file

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** No output for 150 s.
- **Cause.** It waited for every pending change beneath the path, and that one waits for a repair.
- **Fix.** It does not wait for files with a damage report. Its save replaces the edit, which the uploader keeps as history or as a cut-off save. `--user` skips the file.
- **Test.** `TestRestoreReplacesAnEditThatWaitsForARepair`, and the regression script.
- **A second cause,** seen as two failures of the script in four full runs of CI: "it has a change that is not stored yet", with exit code 3. The wait ended at any damage report of the name, a reader's too, while the replacement demanded the uploader's report of the pending save.
  A restore between the two reports skipped the file. Both now ask `IsReportOfSave`. `TestRestoreWaitsUntilTheUploaderFindsTheDamageThatAReaderReported` failed 2 of 2 times without that.
  A first test with `--at` passed without the fix, because the search for clock errors waits for the slow store as long as the uploader does.
