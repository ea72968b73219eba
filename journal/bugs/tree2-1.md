# tree2-1: an open file of a restricted directory was saved into a public one

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** The save followed its path to the successor's file and took that file's access rights.
- **Fix:** It follows only if the successor's file is writable and has the same DACL (`hasSameAccess`). Otherwise it stays in its own directory, which comes back and is reported.
- **Test:** `directories/open_file_follows_into_public_directory.py`.
