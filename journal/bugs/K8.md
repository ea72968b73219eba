# K8: saves of busy files reach other offices after more than 30 s (partly fixed)

- **Found by:** `sitefs-testbed check` with 1,000 faults on 8 cores.
- **Symptom:** Hundreds of reads return a version over 30 s after its successor was acknowledged, mostly in the busiest directories.

| Cause | Fix | Test |
|---|---|---|
| A save waits for its conflict copy, which claims the first free name. A nearer site that keeps making copies takes each name first, without end | After three lost names, the copy takes a six-digit number that is derived from its data | `test/regression/conflicts/distant_save_starves_behind_conflict_copies.py` |
| A copy waited up to 15 s for those with earlier names, again after each lost name, so a file's copies were stored one per round trip | The wait is 3 s. In an outage it is planned every 5 s, not ten times a second | `TestSlowConflictCopyDelaysALaterOneOnlyBriefly` |
| After a restart, a racing save was searched in up to 32 conflict copies, one after another | 16 are read at once | `TestReplayedSaveOfAFileWithManyNewCopiesIsStoredInTime` |
| A gateway kept up to 512 idle connections to each store endpoint that it had left. In one run the testbed's links used up their 20,000 file descriptors | A failover closes them | `TestFailoverClosesTheIdleConnectionsOfTheFailedEndpoint` |
| After an outage of 70 s, a directory needed five or more groups of serial puts | [One group takes the backlog](../backlog-groups.md), in two commits | `TestBusyDirectoryIsFreshSoonAfterAnOutage` |
| Faults of the store or the sequencers made gateways avoid healthy sequencers | [Healthy use cancels the penalty](../intent-resolution.md#failing-over) | `TestSequencersThatWorkBetweenTheirFaultsAreNotAvoided` |
| A contested file's backlog needed a commit for each 32 saves | [One put takes 256](../backlog-groups.md#contested-files) | `TestLosingBacklogOfABusyFileNeedsOnePut` |

- **Cost:** Under constant collisions, some copies have numbers outside the series. A later save of the same editor does not supersede such a copy. Two sites more often store a duplicate, which is then removed.
- **Later causes:** [The order behind contested files](../contested-files.md), and [locks on saturated processors](../back-pressure.md), which has the later runs.
- **A late backlog:** The fix of [flake-3](flake-3.md) helps files without conflicts. The oldest change of a contested file stayed at 24 to 45 s, with a median of about 31 s.
- **Tried without effect:** Storing a losing queue only once all the copies that it waits for are stored.

## Runs

[The manual](../../docs/testing.md#history-checker) has the runs after all fixes. Each of these earlier ones was the documented check on 8 cores that other work also used. None passed. No run with a verdict lost a save.

| Code | Load average of the machine | Faults | Saves | Reads | Result |
|---|---|---|---|---|---|
| 9bee4e9, before these fixes | 70 to 230 | 786 | 40,880 | 258,989 | Aborted, out of file descriptors. 66 stale reads, 224 slow ones, and the failures of two nodes that did not restart |
| fe87a78 with a draft of the first two fixes | 80 to 170 | 1,000 | 59,174 | 347,915 | 1,400 stale reads, 287 slow ones, 3 probe timeouts. 8 duplicate or misnamed copies and 3 needless ones, mostly fitting the first fix of [check-3](check-3.md) |
| 80b210f, all but the first fix | 120 to 470 | 1,000 | 52,399 | 299,429 | 469 stale reads, 867 slow ones, 13 probe timeouts, 3 needless copies, 2 reads of a missing file. No duplicate |
| 859617e, with `--pairs` | 165 to 245 | 194 | 19,253 | 108,031 | Aborted, out of file descriptors. 860 slow reads, and the failures of three nodes that did not restart |
| f92f370 and the change below, with `--pairs` | 70 to 170 | 999 | | | Stopped before its verdict. 111 editors of four busy files had no save acknowledged for 5 minutes, which is not traced |

Both aborts came in a pause of the whole store, in which the testbed's links held every connection that a gateway had given up.
A link now releases one 2 s after its client has closed it, and gives up a dial after 10 s.
