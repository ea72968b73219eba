# tree2-4: a racing rename restored a file whose delete everyone had seen

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** The deleting gateway restored all of its client's deletes of the last hour.
- **Fix:** A move carries its gateway's feed position in the optional `seen_sequence`. Deletes at or below it stay.
- **Remains:** All are still restored if the move comes from df049876 or in a snapshot, or if the deleting gateway crashes as it applies the move. A file that both sites delete during the race can come back. Restores are not reported.
- **Tests:** `TestRenameRestoresNoDeleteThatItsSiteHadSeen` in `test/scenarios/directory_repairs_test.go`, `directories/racing_rename_restores_earlier_delete.py`.

## Restores are reported

- **Fix:** Each restored tree is listed as a void rename. No cost was measured.
- **Remains:** A move from df049876 or a snapshot has no position, so earlier deletes of the last hour come back too. Its time cannot stand in, since its site may have been cut off.
- **Tests:** `TestRacingMoveRestoresEmptyDirectoriesAndIsReported`, which failed without the fix. `directories/move_in_snapshot_restores_earlier_delete.py` is an expected failure.
