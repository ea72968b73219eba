# tree2-5: a project that was moved into a replaced directory was flattened

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** The repair moved each file to the nearest ancestor that the successor had.
- **Fix:** A directory whose path the successor lacks stays whole. The old directory comes back with it, and is reported.
- **Remains:** If the successor has a directory of that very path, the files become conflict copies there.
- **Tests:** `TestTreeMovedIntoReplacedDirectoryStaysWhole` in `test/scenarios/directory_repairs_test.go`, `directories/racing_move_into_replaced_directory_is_flattened.py`.

## A successor with the same subdirectory

- **Fix:** Only a subdirectory that the replacing user has removed is emptied into the successor. Any other stays whole. No cost was measured.
- **Test:** `TestTreeMovedOntoPathOfSuccessorStaysWhole`, which failed without the fix.
