# tree2-3: the rename of an archive restored its deleted files

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** Any move by another site within 5 minutes of a swap counted as making the swap void.
- **Fix:** Nothing is restored if the index has the swap's new name as a former location of the directory.
- **Remains:** A volume of format version 1 has no former locations.
- **Tests:** `TestRenameRestoresNoDeleteThatItsSiteHadSeen` in `test/scenarios/directory_repairs_test.go`, `directories/rename_of_archive_restores_deleted_files.py`.
