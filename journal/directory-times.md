# Directory times

**Problem.** A directory's write time never changed, and the root's was 1601. A scanner that skips unchanged directories missed new files.

| Option | Verdict |
|---|---|
| A set-metadata record for each change | One more feed record for every create, rename and delete |
| Update the directory's shared row when a record applies | Changes the digest, so old and new gateways would disagree |
| The newest child, computed at each query | Costs a scan, and misses deletes and renames |
| Only unstored changes on top of the feed's times | Offices agree at rest, but a time goes backwards when a temporary file is never stored |
| **Index rows outside the digest, merged with a local record** | Chosen |

The index rows are in the same write as the shared rows, so no crash separates them. The local record is in the same journal append as its change, and needs no sync of its own.

Three cases shaped the record:

- A copy tool sets a directory's time after its files, but that operation can reach the feed before them. So the time of setting is kept, and only later changes override it.
- A save by temporary file and rename reaches other offices as a plain new version. The rename sets the change time to the save time, which identifies it without a new field.
- A change that arrives late is older than the directory's time. The first version advanced the time by 100 ns unless the change was 30 s late, which a program that
  compares milliseconds does not see. Now any late change advances it by up to 2 s. That step has its own field: as an ordinary change it would override a time that a copy tool sets next.

The price is that offices need not show equal times. The simulation compared them, and now compares only the stored ones.
A snapshot has no derived rows, so loading one takes a further pass over the entries.

| 3 million files, `GOMAXPROCS=4`, one run each on a busy machine | Elapsed | Processor | Times 55/3 |
|---|---|---|---|
| Decode each row; divide the work by the first byte of the directory ID | 6.7 s | 7.7 s | 123 s elapsed, which would miss the 5 minutes for a new site on 2 cores |
| Parse only the save time; ranges of 2,048 directories | 1.3 s | 4.1 s | 24 s elapsed, 76 core-seconds |

The pass now costs as much as verifying the digest. After an upgrade it runs on one core while the gateway serves, and writes rows of its own, because it would race the feed for the same ones.
At first it ignored moves of directories, so an office that caught up by snapshot kept the old times of both parents.
It also missed a save that was older than the time already shown, so a directory with entries after the old position now gets the time of the load.
Rows of directories have no position, so they are compared with those of the replaced state: one lookup per directory, and none for a new site.

A replacement for the simulation's comparison was tried: no child is created after its directory's write time. It failed in 8 of 300 seeds, and is not an invariant
when a site with a slow clock renames or moves a file.
