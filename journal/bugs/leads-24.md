# leads-24: `restore` skipped a directory because of a file that it deleted

- **Found by:** a model tester's fuzzer. Another model reproduced it.
- **Symptom:** A file had taken the name of a deleted directory. `restore --delete-newer` deleted the file, skipped all of the directory and exited with code 3.
- **Cause:** The two tasks ran in parallel.
- **Fix:** The tasks of files whose name a directory has had end before the others start.
- **Test:** `restore/restore_skips_directory_behind_deleted_file.py`.
