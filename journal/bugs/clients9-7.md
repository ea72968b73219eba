# clients9-7: the restore after a racing move omitted some files

- **Found by:** a model tester of clients, in the fix of [tree-4](tree-4.md).
- **Cause:** A delete whose outcome had arrived, but which was still queued, counted as that of a file that was never stored.
- **Fix:** It counts as stored. No cost was measured.
- **Tests:** `directories/racing_rename_restores_only_some_files.py`, which failed in 3 of 3 runs without the fix. `TestRacingMoveRestoresEveryFileOfABacklog` passed without it: on a virtual clock that state is too brief.

A second model tester found it as tree3-5.
