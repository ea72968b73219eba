# operator5-4: `restore` deletes a moved file although it skips the old path

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A file was moved out of a directory, which was then removed. If a file has the directory's name now, or with `--user` if a colleague has made the directory and the name again,
  the restore skips the old path but deletes the new one. It exits with 3, and the file is only in history.
- **Cause:** `checkRestorable` in `internal/server/admin/restore/origin.go` looks only at the name in the removed directory. It ignores the result of `hasDestination` with `--user`, and neither checks that the directory can be made.
- **Fix:** Before it deletes the new name, the restore makes the old directory, and with `--user` judges the old path across all directories that have had it (`prepareDestination`).
- **Limit:** `--dry-run` makes no directory, so it still lists the delete if a file has the directory's name.
- **Test:** `restore_deletes_file_whose_old_path_is_skipped.py`.

## The dry run

- **Fix:** it looks for a file at the name of each directory that the real run would make.
- **Cost:** none.
- **Test:** `administration/restore_dry_run_lists_skipped_delete.py`, which failed before.
