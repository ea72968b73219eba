# other-6: missing files, and needless and duplicate copies, in the 1,000-fault check

| Symptom | State |
|---|---|
| A read finds a file missing | One cause is fixed ([K13](K13.md)). Three runs at bc7138a had none |
| A needless copy | Two of those runs had one each, which fit [check-7](check-7.md). Those of earlier runs were not traced |
| A duplicate copy | Two causes are fixed ([K29](K29.md)). One of those runs still had one, among 11,730 copies. Its cause is not known |

## The rename of a shared temporary name (fixed)

- **Symptom:** Two runs each had a probe whose rename did not find its temporary file. The edit stayed in that file's conflict copy.
- **Cause:** The later site won the name, and renamed its file while its put waited for the copy. So only its tombstone was stored, which named the loser's file as the one that it replaced. The loser's gateway then saw no other site's file, and did not look for the copy.
- **Fix:** After another site's tombstone it looks too, and follows a copy that records a different document as its winner.
- **Test:** `TestBothSitesRenameTheirFilesFromOneTemporaryName`. Without the fix, four of five runs failed, since its goroutines race. The first of the two probes was not traced.

## The remaining duplicate

- **Symptom:** The names 10 and 11 of one office's series held the same save, of a file that three offices saved several times a second in the backup style. Nothing was lost.
- **Circumstances:** One of them resumed from a pause of 11 s, 4 s after that save, and made 10 saves within 0.4 s. None of the three was killed around that time.
- **Attempt:** A model of that file in one process made no duplicate in 388 seeds: 24 without faults, 80 with crashes and 284 with partitions. The gateways' logs do not say which of them stored each name.

## Later runs

- **Needless copies:** Each of two runs on 8 cores had one, of the common parent of two racing saves, and one of them without any fault. A model of the load, with 40 ms between the steps of a save, made 15 copies of the version that the editor had loaded.
  All came from the rule of [check-7](check-7.md). So did the five that a later run on real processes listed.
- **Duplicates:** One run had two. One was of an in-place save that took 3.2 s, so its flush and its close may have made two versions with the same bytes. The other was at a hashed name. Neither is traced.
- **One more duplicate,** among 19,809 copies, had the names 16 and 18 of one series. Its office resolved that file's conflict twice, and was killed in between. It is not traced.
- **Nine needless copies of three later runs.** Of the eight whose histories were read, six hold the parent of two racing saves, which fits check-7. One is of an in-place save that was acknowledged as its gateway was killed. It and the last are not explained.
- **The two needless copies at 82c98c68,** from the history and the logs. One is of the parent of two saves that began 0.6 s apart, which fits check-7. The other version had one child, whose save got no notice, so its verdict was *diverged*.
  Its office had served the older version in an outage 8 s before the editor's load. That fits `acceptedOlderVersion` in `conflict/load.go`, by which a late reopen is no load. The history does not name devices, so that is not proven.
- **A duplicate in a run of four sites** on saturated cores, among 4,105 copies: the names 17 and 29 of one series held a save whose stale successor had asked for its copy at both of its steps. The gateway was killed twice 25 s later.
  Two runs that logged every change of every conflict name made no duplicate among 7,790 copies, and removed about 140 in the ordinary way. It is not traced.
  One cause that fits was found in the code, and is fixed: a pending copy whose save had been stored in an earlier version of its name was retired without a search for duplicates of the head that it had hidden.
  The search now follows whenever a copy leaves a name with another head. Only a kill between the two still skips it. `TestDuplicateIsRemovedWhenACopyThatWasStoredEarlierStopsHidingIt` fails without that.
