# tree-4: a delete removed a directory that another office had moved

- **Found by:** a model tester of the directory tree.
- **Symptom:** A directory that was moved or archived vanished, unreported, when a partitioned office deleted its former parent or swapped it.
- **Cause:** Deletes follow the directory ID, also across a move that they have not seen.
- **Fix:** The deleting gateway records the last move that it had seen. If another applies, it restores the files that its client deleted with the directory, unless the new name is temporary. A start checks all records.
- **Cost and limits:** The files are missing until that gateway has seen the move. Empty subdirectories do not come back.
- **Tests:** `TestMovedDirectorySurvivesRacingDelete` in `test/scenarios/directory_races_test.go`, `directories/delete_of_tree_removes_moved_directory.py`, `directories/package_save_deletes_renamed_package.py`.
- **Test that changed:** `directories/recreated_directory_follows_rename.py` demanded this loss. It now demands the file in the renamed directory.

## Empty directories, interrupted deletes and a lost gateway

- **Fix:** Empty directories come back under their IDs: the gateway makes a subdirectory and removes it, which df049876 applies too. A move that interrupts a recursive delete gives one notice for its files. From format version 5 the apply function reports a removal that races a move, so a lost gateway leaves a report.
- **Cost:** Other offices can see that subdirectory briefly. Two deletes just before a move arrives give a notice, also if they were deliberate.
- **Remains:** An interrupted delete is reported only if the move arrives within 5 s of its last file.
- **Tests:** `TestRacingMoveRestoresEmptyDirectoriesAndIsReported` and `replaced_directories.txt` failed without the fix.
- **Test that changed:** A case of `TestRemovalBehindALongUploadDelaysNoSave` demanded that the empty directory stay deleted.

## The moving gateway restores too

- **Fix:** If the apply function's report still stands 4 s after the race, the gateway of the move restores what that user has deleted since the move's feed position (`vfs/removed_move.go`). A start checks again.
- **Cost:** If the deleting gateway is slow, both store the same bytes.
- **Remains:** It needs format version 5. A gateway that is lost before its removal is stored, or whose removal a racing save makes void, leaves plain deletes of files.
- **Tests:** `TestMoveAndDeleteOfATreeEndWithWhatTheMoverHad` (400 seeds pass), `replaced_directories.txt` and `directories/delete_by_lost_gateway_removes_moved_directory.py` failed without the fix.
- **Seen by a model tester:** When both gateways restore, an empty subdirectory that a user has deleted again can come back.
- **Expected failure:** `directories/paused_tree_delete_is_not_reported.py`.
