# K8: saves of busy files reach other offices after more than 30 s (partly fixed)

- **Found by:** `sitefs-testbed check` with 1,000 faults on 8 cores.
- **Symptom:** Hundreds of reads return a version over 30 s after its successor was acknowledged, mostly in the busiest directories.

| Cause | Fix | Test |
|---|---|---|
| A save waits for its conflict copy, which claims the first free name. A nearer site that keeps making copies takes each name first, without end | After three lost names, the copy takes a six-digit number that is derived from its data | `test/regression/known/distant_save_starves_behind_conflict_copies.py` |
| A copy waited up to 15 s for those with earlier names, again after each lost name, so a file's copies were stored one per round trip | The wait is 3 s. In an outage it is planned every 5 s, not ten times a second | `TestSlowConflictCopyDelaysALaterOneOnlyBriefly` |
| After a restart, a racing save was searched in up to 32 conflict copies, one after another | 16 are read at once | `TestReplayedSaveOfAFileWithManyNewCopiesIsStoredInTime` |
| A gateway kept up to 512 idle connections to each store endpoint that it had left. In one run the testbed's links used up their 20,000 file descriptors | A failover closes them | `TestFailoverClosesTheIdleConnectionsOfTheFailedEndpoint` |

- **Cost:** Under constant collisions, some copies have numbers outside the series. A later save of the same editor does not supersede such a copy. Two sites more often store a duplicate, which is then removed.
- **Remains:** The check still has stale reads on 8 overloaded cores, where a put takes 2 to 10 s. A save that loses races needs several puts in series, and the client's later changes in the directory wait for it.
  Saves that only have to reach a busy file's history can lose their puts for as long as another site keeps saving.
- **Tried without effect:** Storing a losing queue only once all the copies that it waits for are stored.
- **The check itself** can abort under a limit of 20,000 open files: while the whole store is paused, the testbed's links hold every connection that a gateway has given up. That ended two of four runs, one of them after the fix above.
