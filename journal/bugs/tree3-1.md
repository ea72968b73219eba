# tree3-1: a directory that both sites had deleted came back

- **Found by:** a model tester of the fix of [tree-4](tree-4.md), which had caused it.
- **Cause:** The restore of empty directories ignored the moving site's own later removal.
- **Fix:** It waits until its site's removal is in the feed, and skips what is in directories that the moving site has removed since. Until then it checks the tree every 200 ms.
- **Limit:** Files still come back if that removal reaches the feed only after the restore, or a restart has forgotten it. The race can leave a needless report.
- **Tests:** `replaced_directories.txt`, and `directories/directory_deleted_at_both_sites_returns.py`, which failed without the fix.
- **Expected failure:** `directories/late_removal_of_swapped_directory_restores_files.py`.
