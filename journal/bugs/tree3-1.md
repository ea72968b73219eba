# tree3-1: a directory that both sites had deleted came back

- **Found by:** a model tester of the fix of [tree-4](tree-4.md), which had caused it.
- **Cause:** The restore of empty directories ignored the moving site's own later removal.
- **Fix:** It waits until its site's removal is in the feed, and skips what is in directories that the moving site has removed since. Until then it checks the tree every 200 ms.
- **Tests:** `replaced_directories.txt`, and `directories/directory_deleted_at_both_sites_returns.py`, which failed without the fix.
- **Second fix:** the scenario failed in 6 of 400 runs, because a site that caught up restored between the batch with the move and that with the removal. The restore now waits until the feed is current, so an outage can delay it.
  That alone still failed in 9 of 1,000: the site counted as current as soon as its own append or a push overtook its poll, although it was 20 s behind. A site that is not current now polls to the real end.
- **Third fix:** Files still came back if the moving site's removal was stored late, or a restart had forgotten it. A move now says that its gateway has already accepted the removal, and from format version 5 the directory's row records that or the removal itself.
  Nothing is then restored or reported. In an outage a move is published only once the feed is current, so that it has the flag.
- **Cost:** After an outage, a move waits until its site has caught up, and for up to 1 s more.
- **Remains:** If the move is published before the delete is accepted, as in the first 10 s of an outage, empty directories can come back, with a report. Files do not ([clients10-6](clients10-6.md)).
- **Tests:** `directories/late_removal_of_swapped_directory_restores_files.py` failed without the fix. `TestMoveAndDeleteOfATreeEndWithWhatTheMoverHad` has the case too.
- **A rare test failure:** The first fix waited without end for a removal behind a large upload, so `TestRemovalBehindALongUploadDelaysNoSave` saw the sites idle just before the restore, in 1 of 100 runs. That wait now ends after 4 s, and 300 runs passed.
- **No expected failure:** The scenario `A partition; A rename p q; wait 3s; A delete-tree q; B delete-tree p; wait 15s; A heal`, on a shared `p` with a file and an empty directory, brought `q/` back in 6 of 12 runs. No variant with other delays, latencies, refused puts, a partition after the first put or a restart showed it in more.
  Of about 20 more variants, the best brought `q/e/` back in 9 of 12 runs: `A partition; A rename p q; B delete-tree p; wait 15s; A latency 2s; A heal; wait 6s; A delete-tree q`. With 12 s instead of 6 s, the file came back too, in 9 of 12 runs, which were not traced.
