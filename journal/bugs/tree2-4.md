# tree2-4: a racing rename restored a file whose delete everyone had seen

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** The deleting gateway restored all of its client's deletes of the last hour.
- **Fix:** A move carries its gateway's feed position in the optional `seen_sequence`. Deletes at or below it stay.
- **Remains:** All are still restored if the move comes from df049876 or in a snapshot, or if the deleting gateway crashes as it applies the move. A file that both sites delete during the race can come back. Restores are not reported.
- **Tests:** `TestRenameRestoresNoDeleteThatItsSiteHadSeen` in `test/scenarios/directory_repairs_test.go`, `directories/racing_rename_restores_earlier_delete.py`.

## Restores are reported

- **Fix:** Each restored tree is listed as a void rename. No cost was measured.
- **Remains:** A move from df049876 or a snapshot has no position, so earlier deletes of the last hour come back too. Its time cannot stand in, since its site may have been cut off.
- **Tests:** `TestRacingMoveRestoresEmptyDirectoriesAndIsReported`, which failed without the fix.

## A move in a snapshot

- **Fix:** From format version 5 the directory's row has the position of its last move, which also covers a crash. It costs up to 23 bytes in the row of a moved directory.
- **Remains:** A move from df049876, or one of several in a snapshot, has no position. The deletes of the last hour then come back, with a report.
- **Test:** `directories/move_in_snapshot_restores_earlier_delete.py`, which failed without the fix.
- **Expected failure:** `directories/two_moves_in_snapshot_restore_earlier_delete.py`.
