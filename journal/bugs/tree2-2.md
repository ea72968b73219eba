# tree2-2: an open file replaced one to which its editor had no access

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** As tree2-1: nothing checked access at the successor.
- **Fix:** That of tree2-1. The repair of a replaced directory also moves no file into a directory with another DACL.
- **Test:** `directories/open_file_replaces_file_of_restricted_directory.py`.
