# history5-9: an open temporary file could not be renamed after a race for its name

- **Found by:** a model tester of histories.
- **Cause:** The handle stayed at the name when its file became a conflict copy.
- **Fix:** A rename first moves it to that copy.
- **Remains:** A rename before the other site's file has arrived leaves a needless copy of the temporary file.
- **Tests:** `temporary_names.txt`, `directories/open_temporary_file_cannot_be_renamed.py`.

`renames/early_rename_of_temporary_file_leaves_copy.py` is the expected failure for what remains.
