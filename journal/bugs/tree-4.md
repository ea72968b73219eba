# tree-4: a delete removed a directory that another office had moved

- **Found by:** a model tester of the directory tree.
- **Symptom:** A directory that was moved or archived vanished, unreported, when a partitioned office deleted its former parent or swapped it.
- **Cause:** Deletes follow the directory ID, also across a move that they have not seen.
- **Fix:** The deleting gateway records the last move that it had seen. If another applies, it restores the files that its client deleted with the directory, unless the new name is temporary. A start checks all records.
- **Cost and limits:** The files are missing until that gateway has seen the move. Empty subdirectories do not come back.
- **Tests:** `TestMovedDirectorySurvivesRacingDelete` in `test/scenarios/directory_races_test.go`, `directories/delete_of_tree_removes_moved_directory.py`, `directories/package_save_deletes_renamed_package.py`.
- **Test that changed:** `directories/recreated_directory_follows_rename.py` demanded this loss. It now demands the file in the renamed directory.
