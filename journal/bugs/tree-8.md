# tree-8: a new project merged into the one whose rename was void

- **Found by:** a model tester of the directory tree.
- **Cause:** The void move was retired before the make looked for pending moves.
- **Fix:** A make of a name that a pending move frees never merges.
- **Cost:** If another site makes that name at the same time, the later gets a conflict name.
- **Tests:** `directories.txt`, `directories/void_rename_merges_new_project.py`.
