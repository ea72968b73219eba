# tree3-2: saves failed for 5 minutes after a create race in a new directory

- **Found by:** a model tester of the fix of [tree-2](tree-2.md), which had caused it.
- **Cause:** Every rename of the other site's file was refused, also a save's move aside.
- **Fix:** Only a move out of the directory that is no step of a save is refused, or a move of the directory to another parent. No cost was measured.
- **Tests:** `temporary_names.txt`, and `directories/save_fails_in_merged_directory.py`, which failed without the fix.
