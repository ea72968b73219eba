# tree-6: an outdated old path overwrote the archive

- **Found by:** a model tester of the directory tree.
- **Cause:** A catch-up reported the reuse of a name before the rename that freed it, and a snapshot not at all. The alias outlived the new directory.
- **Fix:** No alias is made for a name in use. One ends after a snapshot that shows its name in use, and whenever another directory leaves that name. So the order of events no longer matters.
- **Tests:** `old_paths.txt`, `directories/stale_old_path_overwrites_archive.py`, `directories/snapshot_keeps_old_path_of_reused_name.py`.
