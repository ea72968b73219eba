# operator3-2, operator3-3: `restore --delete-newer` deleted the files of a directory that was renamed to the path

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `issued` was renamed or deleted and `revised` renamed to `issued`, the restore deleted the files of `revised`, which existed at that time, and exited with 0.
- **Cause:** A name that the former directory lacked counted as newer. Only the renames of files were followed.
- **Fix:** Where the files of another directory are restored into the live one, a file that existed in the live one is neither deleted nor replaced by `--delete-newer`. It is skipped, as is a file that was renamed out of such a directory.
- **Tests:** `restore_deletes_files_of_moved_directory.py`, `restore_empties_directory_moved_onto_deleted_one.py`.
- **Cost and limits:** Without `--delete-newer`, a name that both directories had gets the former one's version, as after the rename of a single file. The replaced one stays in history.
