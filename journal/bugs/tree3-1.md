# tree3-1: a directory that both sites had deleted came back

- **Found by:** a model tester of the fix of [tree-4](tree-4.md), which had caused it.
- **Cause:** The restore of empty directories ignored the moving site's own later removal.
- **Fix:** It waits until its site's removal is in the feed, and skips what is in directories that the moving site has removed since. Until then it checks the tree every 200 ms.
- **Limit:** Files still come back if that removal reaches the feed only after the restore, or a restart has forgotten it. The race can leave a needless report.
- **Tests:** `replaced_directories.txt`, and `directories/directory_deleted_at_both_sites_returns.py`, which failed without the fix.
- **Expected failure:** `directories/late_removal_of_swapped_directory_restores_files.py`.
- **Second fix:** the scenario failed in 6 of 400 runs, because a site that caught up restored between the batch with the move and that with the removal. The restore now waits until the feed is current, so an outage can delay it.
  That alone still failed in 9 of 1,000: the site counted as current as soon as its own append or a push overtook its poll, although it was 20 s behind. A site that is not current now polls to the real end.
