# tree2-9: the repair of a replaced directory deleted files that had been moved into it

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** A file with a data ID that the device had read was taken for one that had been restored, and deleted without a copy.
- **Fix:** That guess is gone. A file is dropped only if the successor has the same data at its path.
- **Tests:** `TestTreeMovedIntoReplacedDirectoryStaysWhole` in `test/scenarios/directory_repairs_test.go`, `directories/racing_move_into_replaced_directory_loses_files.py`.
