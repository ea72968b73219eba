# other-2: the dashboard showed a file at the old path of its directory

- **Found by** a model tester of the dashboard, on real processes.
- **Symptom.** The page listed versions as if the file were there, and Restore did not reach the moved file.
- **Cause.** The page ignored that the path has no status.
- **Fix.** It says that no file has the path, and what a restore does there.
- **Test.** `TestOldPathOfAMovedDirectoryShowsNoCurrentFile`.
