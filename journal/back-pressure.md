# Uploads on saturated processors

## Problem

Past the knee, a gateway went on acknowledging saves while its uploads collapsed. In the 1,000-fault check on 8 cores, the gateways of the busiest directory
took seconds for each request, and kept saves pending for minutes after the last fault.

## Whose time it is

In that check, the gateways take 3.5 to 5 of the 8 cores, the store 0.8, the checker 0.8, the links 0.6 and the sequencers 0.3. Within the gateways, planning is only 3 to 5%.
The busiest directory grows to thousands of conflict copies, and 30% of the reads list it, so the load rises throughout a run.

| Part of the gateways' profile | Before | Change | After |
|---|---|---|---|
| Decoding the rows of listings, since each change of a directory invalidates all of its pages | 4-11% | The index keeps the decoded rows of directories that have changed recently | 2.6% |
| Listings in an outage, which read the local state of each file | 7% | One scan for each page | under 2.5% |
| Spinning for locks whose holder has no processor | 4-8% | No spin if another waiter already sleeps | under 2.5% |
| Importing all load records again after each restart, in one transaction each | 2-10% | The local state keeps the ETags of imported batches | under 2.5% |

## Locks

| Cause | Fix | Test |
|---|---|---|
| Every plan held one mutex, also while it waited for a directory's lock, and one goroutine made all first plans | Each directory has its planner. Only a plan that reads another directory's changes keeps the others from committing | `TestPlanDelaysOtherDirectoriesOnlyIfItReadsTheirChanges` |
| Requests waited for their directory's lock while they shared the site-wide one. Each feed batch and each delivery of events then waited for that whole queue, and stopped all other directories | The directory's lock comes first. Its waiting plans share one turn | `TestSiteWideTransactionDoesNotWaitForTheQueueOfADirectory` |
| One revived directory made every transaction exclusive, and each mkdir rebuild the overlay | Only changes inside it, or at its name, do | `TestRevivedDirectoryDoesNotSlowOtherDirectories` |

The mutex was the suspect, but removing it did not end the collapse: see the second run below. Goroutine dumps then showed the queue behind the site-wide lock.
The first version without the mutex could deadlock, because a plan waited for other directories' commits inside a visit of an ordered map. Visits now hold no lock.

## Runs of the 1,000-fault check

The first six shared a machine with a load average of 80 or more where it was read, and builds and tests ran on some of their cores. No run with a verdict lost a save.

| Code | Cores | Seed | Saves | Their p99 | Stale reads | Reads over 5 s | Other violations |
|---|---|---|---|---|---|---|---|
| 9e351ba | 8 | 14378263272975627242 | 53,149 | 3.1 s | 3,436 | 638 | 1 needless copy, 7 probe timeouts |
| With [contested files](contested-files.md), one resolver, and no mutex for plans | 8 | 11661832369340482487 | 49,598 | 5.5 s | 439 | 289 | 1 needless copy, 2 duplicates |
| And the rest of both tables, and the limit on writers | 8 | 4058694725871575482 | 51,511 | 2.2 s | 2, by 0.2 s | 0 | None |
| Later, with pairs | 10 | 11936188143126197279 | 61,058 | 6.1 s | 0 | 2 | 3 needless copies. [Out of file descriptors](bugs/check-5.md): 382 failed requests, 24 starved editors |
| 2d3e610e, beside a whole CI run | 8 | 2073669472909896270 | 58,351 | 9.3 s | 0 | 15 | 6 needless copies, 1 starved editor |
| Later, with pairs, beside CI | 10 | | | | | | Stopped without a verdict, at a load average of 170 |
| 3f54fdf7, on cores of its own | 8 | 11865004816925764482 | 52,835 | 4.5 s | 12 | 3 | None |
| 3f54fdf7, with pairs, beside builds and a test | 8 | 8028127258353481352 | | | | | Stopped without a verdict after 999 faults and 15 minutes. Over 2,100 [starved editors](bugs/check-5.md) |
| da52113f, with [lineages](#lineages), beside a build at the lowest priority | 8 | 3966941409986763692 | 52,037 | 3.2 s | 33 | 76 | None |
| A draft of [7f2254ee](backlog-groups.md), beside CI, tests and a profiler, at a load average of 65 to 154 | 8 | 5966180568803151924 | 58,123 | 8.6 s | 148 | 1,038 | 45 starved editors |
| 82c98c68, with [cheaper listings](#listings-of-conflict-copies), at a load average of 40 to 69 | 8 | 2732075031469247257 | 48,032 | 2.3 s | 0 | 0 | 2 needless copies |
| 82c98c68, beside tests and a linter, at a load average of 50 to 120 | 8 | 2675447806892114115 | 52,081 | 4.4 s | 10, not traced | 0 | 1 duplicate. In 1 probe of a shared temporary name, a rename did not find its file. Neither is traced |
| 485aa52e, beside builds and tests, at a load average of 10 to 104 | 32 | 3800676243675417283 | 45,740 | | 1, [check-9](bugs/check-9.md) | 0 | None |
| 485aa52e, with pairs, likewise, at 123 to 433 | 32 | 15096159596688935194 | | | | | Stopped without a verdict after 999 faults and 14 minutes. About 300 [starved editors](bugs/check-5.md) |
| 4679f77d, beside the regression scripts, at 17 to 135 | 32 | 1123453324652086207 | 45,817 | | 0 | 1, [history5-10](bugs/history5-10.md) | None |
| 81e9f53a, beside one build and five scripts | 32 | 8840996169199946167 | 50,832 | | 0 | 0 | 1 probe's rename [did not find its file](bugs/temporary-clock-1.md) |

The third to sixth logged the caller of each conflict copy. The changes of the third row were not run one at a time, so only the profiles tell them apart.

## Lineages

The three slow reads at 3f54fdf7 were of cached files, and succeeded. In that outage the gateway's median request took 0.4 s. In the next run's goroutine dumps, over 130 requests
waited for the replica's locks, and the profiles showed 5% of all gateway time in decoding lineages. Each conflict copy is a member of its document's lineage, and each outcome and each
pending name of each listing decoded the whole row, to look at its revocations. An outage leaves the most pending names. Both paths now skip the members, and the rows keep their bytes.

That did not end the slow reads, and its own gain was not measured. The next plain run had 76. At least 71 were at one gateway, which was cut off 1.2 s after a pause of 12 s, itself soon after a restart.
It needed about 8 s for the requests of the pause, in all directories, and new reads waited among them.

A reader of `platform.RWMutex` can also lose to every queued writer. Making it fair was not tried, since nothing showed that this happens for long.

## Listings of conflict copies

In the run with 1,038 slow reads, a gateway was profiled whenever over 40 requests waited for the replica's locks. In the last minutes, listings took 54 to 59% of the two slowest gateways' time, and plans 1 to 2%.
Most requests waited for their directory's lock: a save waits for the running pages of all listings, and every read for that save. Reads took up to 72 s.

Nearly half of a listing was a second lookup of each conflict copy, only to find that it is no copy of a temporary file. Its name now decides that. No test fails without this change:
a count of allocations did not tell the two apart, and was dropped. The next run had no slow read, but far less other work on its cores, so it does not measure the gain.

Not built: shorter pages, which would let a listing of a small directory miss a renamed file, and a limit on the listings that hold one directory's lock at once.

The two needless copies of that next run are not traced. Each holds a save in the delete style, made within 3 s of its gateway's restart, and loaded by the next editor at another office.
That office's gateway had restarted 14 s before its save in one case, and was killed 2 s after it in the other.

## A busy directory after an outage

The stale reads at 3f54fdf7 that the report listed were of one file whose office had been cut off for 73 s. Its 41 saves went in at least three puts, 6 to 9 s apart, mostly without a sequencer.
Those at da52113f followed an outage of 71 s in the same way: the file advanced after 14, 27 and 34 s.
Clients alternate between the directory's files, so a put ends at the first change whose predecessor has no attempt. A group goes further, but ends where its busiest file has 32 saves.

`go test ./test/scenarios -run FreshSoonAfterAnOutage -busy-outage=75s` reproduces that. The oldest pending change of a file without conflicts, from the end of the outage, one seed:

| Limits | Age |
|---|---|
| 32 saves in a put, 64 names in a group | 65 s |
| 512 names | 65 s |
| 256 saves | 50 s |
| Both | The first group took three quarters of the backlog, but the run was stopped: its planning made no visible progress for a minute |

None was kept by itself. [Larger groups with cheaper plans](backlog-groups.md) solved it.

## Slowing writers

| Signal | Verdict |
|---|---|
| The age of the oldest pending change | It also grows in an outage, behind a slow link, and while a delete is held |
| The process's use of processors | It misses the time that other processes take |
| The time from a task's turn to the end of its first plan | Chosen, together with an age of 2 s. It has no network I/O, and is below 1 ms until the cores saturate |

The limit is on each device's rate, not on its pending changes. Those would block an ordinary user who has a backlog from an outage.

Three writing sites, one follower, the store, the links and the clients on 5 cores, with 8 KiB files in six save styles, one run each:

| Code | Offered saves/s | Acknowledged | Entry puts/s | A light user's save appears, slowest |
|---|---|---|---|---|
| Before | 510 | 507 | 603 | 0.8 s |
| | 1,200 | 823 | 269 | 6.4 s |
| Locks and limit | 510 | 501 | 567 | 0.7 s |
| | 1,200 | 480 | 809 | 1.4 s |
| And a longer hold of temporary files | 597 | 584 | 681 | 1.1 s |
| | 1,200 | 560 | 691 | 1.3 s |

Once uploads outranked clients, the steps of a save took longer than the 50 ms for which a temporary file is held, and were stored one by one: 1.7 puts for each save instead of 1.2.
The hold now grows with the delay of plans. In the last run the locks alone kept the oldest change below 2 s, so the limit never started. In the run before, it rose to about one save a second.
