# A busy directory's backlog

## Problem

After an outage of 70 s, [a busy directory's saves took over 30 s to appear](back-pressure.md#a-busy-directory-after-an-outage). Its clients alternate between files, so the backlog is stored in
[groups](directory-order.md). `TestBusyDirectoryIsFreshSoonAfterAnOutage` has that load, with commits of 4 s. A trace of each group and put showed that reconnecting and the puts from the outage take 11 s.
That leaves time for one group of at most four commits. There were five or more, of 9 to 20 s each.

## Causes and fixes

| Cause | Fix |
|---|---|
| A group ended for all names where its busiest had 32 saves | 256 in a group. The limits on bytes stay, and now count security descriptors |
| A group held only what its first name's last change needs. One blocked change halved it, mostly a very recent one, or a file in conflict that nothing had overtaken yet | Each member is extended as far as it can be attempted. The search steps back by 1, 2, 4 and so on, and overtakes files in conflict as a single put does |
| The puts after the first were serial, in up to five commits, although that embeds them | They are parallel once their changes are 2 s old. An embedded put is never fenced, and from that age a save overtakes one that loses a race anyway. This replaces the condition of a slow store |
| A superseded rename searched the whole backlog for a cycle at each wake-up, under the directory's lock, at a cost that was cubic in the length of a put | It shares the rate limit of the other searches, and the inner search is linear and cached for the plan |

The oldest pending change of a file without conflicts, from the end of the outage, in the order of the work. One run of one seed each, and its goroutines race:

| Code | Age | Processor time of plans |
|---|---|---|
| Before | 65 s | |
| 256 saves, and the linear inner search | 67 s | 4.0 s |
| And extended groups, and parallel puts if the same client has a change in the embedding put | 34 s | 19.5 s |
| And parallel puts for every client, and the rate limit | 19 s | 2.1 s |

Six seeds then gave 21 to 26 s. These rows had 256 saves in single puts too.

The final code, without one change at a time. The test fails without any of them:

| Without | Age | Changes that searches for cycles visited |
|---|---|---|
| Nothing | 25 s | 17,273 |
| 256 saves | 40 s | 14,194 |
| Extended groups | 37 s | 16,853 |
| Parallel puts | 40 s | 30,816 |
| The rate limit | 20 s | 163,982 |

## Wrong guesses

| Guess | What happened |
|---|---|
| The limits on saves and names are the cause | Raising them gained nothing by itself. No traced group had more than 20 names |
| Single puts need the higher limit too | Only contested files gain from that. |

## Contested files

A queue that loses its race becomes a conflict copy, which joins no group. At 32 saves a put, the busiest file's 238 saves needed eight serial commits of 4 s. So single puts take 256 saves too.
The five tests and the probe that need a queue of two puts now have longer queues. `TestLosingBacklogOfABusyFileNeedsOnePut` fails with the old limit.

| Saves in a single put | Runs of the first seed | Oldest change of a contested file | Of a file without conflicts |
|---|---|---|---|
| 32 | 3 | 51 to 60 s | 20 to 34 s |
| 256 | About 45 | 23 to 41 s, mostly 29 to 33 | 19 to 31 s |

## A third commit for a group

The run with 31 s had a trace of each put. The put of an `x.dwg` in a group was not chained behind that of its `x.bak`, because a backlog resends puts only for a change that has successors.
It so needed a third commit, for which the whole group stayed deferred. A put that a deferred outcome embeds is now always chained.

| Code | Runs | With 27 s or more | Worst |
|---|---|---|---|
| Before | About 45 | 6 | 31 s |
| Embedded puts are chained | 75 | 3 | 28 s |
| Every put is chained, behind up to 8 instead of 4. Not kept | 16 | 1 | 39 s, not traced |

Only these counts show the gain. Two scripts with one client took the same time with and without the change, and were not kept.

## What remains

A put holds at most 3 MiB of small saves, so a backlog of larger ones still needs several.

The backlog of the files without conflicts is usually stored after 19 to 22 s. Most higher figures are of saves from after the outage, which wait for three things in series:
the running group of their name (two commits), their client's earlier puts (a commit for each link that no chain can take), and their own group (two commits). A change that meets eight commits passes 30 s.
So the test can still fail without any change of the code. A wide margin needs a cheaper commit without a sequencer, which takes about seven round trips here.
[A later fix](bugs/flake-3.md) has late changes wait for their group, and spares its puts one pass through the inbox.
