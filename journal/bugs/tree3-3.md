# tree3-3: saves by an old path failed for unknown temporary names

- **Found by:** a model tester of the fix of [linux-1](linux-1.md), which had caused it.
- **Cause:** After a lookup, only recognized names could be created.
- **Fix:** That refusal is undone. A new file that outlasts a save is reported instead, so it stays in the renamed directory.
- **Tests:** `old_paths.txt`, and `directories/save_by_old_path_cannot_create_temporary_file.py`, which failed without the fix.
