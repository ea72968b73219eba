# K38, storage-17: a crash or a snapshot loses the old path of a renamed directory

- **Found by** the audit (K38) and the model tester of storage (storage-17).
- **Cause:** The old path was recorded only by the listener of the rename's event. A crash could fall between the index's write and that event, and a snapshot has no events.
- **Fix:** The index logs each move in the write that applies it, also for a snapshot (`index/directory_moves.go`). The local state has the position up to which moves were delivered. A start, a takeover or a snapshot emits the later ones.
- **Test:** `TestOldPathSurvivesACrashBeforeTheRenameEventIsDelivered`, `old_paths.txt`, `directories/crash_loses_old_directory_path.py`, `feed/old_path_lost_after_snapshot.py`.
- **Cost:** One small row for each move until the next start, and one more pass over the directories when a site catches up from a snapshot.
- **Second fix:** A path through a parent that was removed meanwhile was still lost, since only the removal's event kept that parent. The delivery of a move now keeps its removed ancestors too.
  `feed/snapshot_loses_path_through_removed_parent.py` and the last case of `old_paths.txt` failed before.
- **Limit:** A snapshot shows only the net move. No client of that site has seen the paths in between.
