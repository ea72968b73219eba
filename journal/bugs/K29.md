# K29: one save gets two conflict copies

- **Found by** the history checker, in 4 of 87 runs with few files.
- **Cause:** The search for duplicates ran only when a copy was stored, and missed one that another pending copy was hiding. Whether that explains every recorded case is not known.
- **Fix:** The search also runs when a pending copy leaves a name.
- **Test:** `TestDuplicateIsRemovedWhenAPendingCopyStopsHidingIt`.

Two more causes were found in a model of one file with colliding editors at three sites, and by reading the search (other-6):

| Cause | Fix | Test |
|---|---|---|
| The pending copy that hid a duplicate was retired as redundant, which started no search | It does | `TestDuplicateIsRemovedWhenARedundantCopyStopsHidingIt` |
| Copies are stored in parallel, and the search ended at the first unused name | It passes up to 16 | `TestDuplicateBehindAGapInTheSeriesIsRemoved` |

One run on real processes, with 24 editors of four files at three sites and random partitions, left no duplicate after 940 saves.
