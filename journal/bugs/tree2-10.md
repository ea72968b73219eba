# tree2-10: a notice named a path that never existed

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** It went to the nearest ancestor that the successor had.
- **Fix:** If the successor lacks the path, the notice stays in the file's own directory.
- **Test:** `directories/recreated_directory_reports_paths_that_never_existed.py`.
