# operator1-7: `restore` ignored flushed data of an open file

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** It restored nothing and exited with 0, and the damage then became the version.
- **Cause.** It examined versions and pending changes, but no drafts.
- **Fix.** A file with a draft is reported as skipped.
- **Test.** `TestRestoreReportsAnOpenFileWithFlushedChanges`, and the regression script.
