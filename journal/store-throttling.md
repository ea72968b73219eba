# A store that throttles, or is slow

All runs had four sites at 7 saves/s each, two sequencers and the stand-in store, on a shared machine at a load average of up to 120.
There were two runs of each build, not three. The two new ones were of different commits.

## 503s multiplied the requests

Every caller had its own retry loop, and none knew of the others. In the feed, a request that was backing off also looked slow, so it got two hedges with retry loops of their own.
Three failures in a row counted as an outage, after which `feed/` was listed again: 65 times a second.

| 80% of requests get a 503 for 40 s | 9e351ba | With the budget |
|---|---|---|
| Requests a second, before and during | 126 to 605; 137 to 681 | 139 to 195; 127 to 180 |
| The same at 50% | 298; 294 | 238; 205 |
| Slowest save to appear, of those in the 10 s after its end | 7.3; 3.1 s | 7.0; 4.5 s |
| Slowest save to appear, of all | 46; 34 s | 45; 43 s |
| Probes over 30 s | 36 of 492; 7 of 581 | 58 of 528; 48 of 506 |
| Failed reads | 2; 7 | 0; 1 |
| Slowest read | 4.5; 4.5 s | 15; 28 s |

**The budget has a price here.** This store rejects at random, so five times the requests get five times the work done, and more saves are late without them.
A store that is at its capacity accepts no more for being asked more often. The backlog was stored within about 10 s of the end.

| Option | Verdict |
|---|---|
| The AWS SDK's retryer | Not used. A retry inside the SDK turns a put's own success into a 412 |
| Halve the rate at each 503 | Not built. At 20% rejections it would fall to its floor, although retries then cost only a quarter more |
| A budget that refuses retries | Not built. Saves must be retried for ever, so they can only be delayed |
| One budget for a process | Not built. S3 throttles by prefix, and throttled packs or listings would hold up the feed |
| Charge timeouts and refused connections too | Not built. They put no load on the store, and every outage would end with a slow start |
| A token for each accepted request, by operation and top-level prefix | Kept, in the S3 client, which every command uses |

What each part gains by itself, on a virtual clock:

| Part | Without | With |
|---|---|---|
| Pacing: attempts a second by 256 tasks at a store that rejects all | 367 | under 20 |
| A hedge costs four tokens: attempts for 4,000 slow requests | 12,000 | under 5,200 |
| A backoff starts no hedge: hedges of one throttled request | 1 | 0 |
| A 503 is no outage: listings after one throttled request | at least 1 | 0 |

Pacing would have made `gc` give up, since a key's few attempts can all fail within `--retry-timeout`. Waiting behind accepted requests now resets that timer.

A read then waited in the same queue as prefetches, which is the likely reason that one took 28 s. [That is fixed](#reads-at-a-throttling-store).

## A slow store failed reads

A relay gave a request back after 1 s of silence. At 2 s for each request, a read tried two relays and then the store, and exceeded the reader's 4 s.
A relay now waits for the 3 s after which a gateway also calls the store unreachable. The gateway names that limit in its request, because an earlier release takes 2 s
without a refusal as proof that the response is on its way. The gateway itself now looks at whether bytes of the response have arrived.

| 2 s for each request, for 60 s | 9e351ba | Now |
|---|---|---|
| Failed reads | 69; 55 | 0; 0 |
| Slowest read | 7.5; 7.9 s | 2.3; 2.3 s |
| Slowest save to appear | 44; 41 s | 33; 39 s |
| Probes over 30 s | 19 of 488; 23 of 509 | 8 of 528; 20 of 515 |

**Saves still missed 30 s from their acknowledgement.** A commit is three store writes in series and takes 6.6 s, against a floor of 6. The late saves were still pending at their gateway,
behind [their client's earlier puts](#ordered-puts-on-a-slow-store).

The cost: a relay that has lost only the store holds a read for 3 s instead of 1. It is then avoided for 9 s instead of 3.

## The check with these faults

`check --overload` ran once for each fault, with four sites, and all four clusters on five saturated cores.

| Fault | Saves | Result |
|---|---|---|
| `slow-store`, twice | 4,480 | No violation |
| `flap-link`, four times | 3,128 | No violation |
| `throttle-store`, twice | 5,210 | 7 of 39,769 reads failed, 6 of them after more than 5 s. The check demands 5 s, against the 20 s of retries. A limit of 30 s for that fault was committed and undone, because a failed check keeps its limits. That was throttle-1 |
| `slow-disk`, four times | 3,646 | **Failed:** 3 reads of one save 1 s over the limit, and 1 needless copy. The writer had a save pending for 58 s. Not traced |

## A read that hangs

Raising the limit on silence alone was wrong. With a store that answered everything but reads of packs, the sequencer's other requests kept the silence under 3 s,
and such a read failed after 88 s instead of 27 s (storage-4's script, one run each, the first on a loaded machine). A relay now gives a request back once it is 3 s old
and the store has been silent for 1 s. The read then fails after 28 s. The runs with a 2 s store above precede this change.

## Reads at a throttling store

A read that a client waits for no longer queues for the budget. It overdraws it by up to 32 tokens, or is refused at once and retried within 20 ms. A prefetch that a reader
joins leaves the queue. The reader gives up after 4 s of 503s, while its fetch goes on for the 20 s, so that a second try finds the bytes.
A relay cannot tell a prefetch from a read, so it queues neither and gives both back.

| Option | Verdict |
|---|---|
| End the fetch after 4 s, as 9e351ba did | Not built. A reader that joins an old prefetch would fail at once, and time in the queue would not count |
| Exempt readers from the budget | Not built. Many readers would multiply the requests again |

## Ordered puts on a slow store

Below 16 names, [a client's puts are in series](directory-order.md#fences). Fifteen of 2 s each and their two appends take 34 s, so no scheduling could meet 30.
Now the sequencer reports a slow store after three requests in a row of 750 ms. The first put then embeds its successors, in the format that groups already had. Once the feed
has its outcome, a resolver would make those puts instead of fencing them, so they and the next group start together. That costs two commits, and stores the inline content twice.

| Option | Verdict |
|---|---|
| Treat fewer names as a bulk on a slow store | Not built. It gives up the order after a cut-off |
| A late put embeds its predecessors in flight, and starts at once | Not built. Their intents are in the feed, so one can be fenced before the embedding outcome is known |
| Detect slowness by the gateway's commit times | Not built. A slow link looks the same, and embedding doubles its bytes |
| Use the mean latency | Not built. It rises by a quarter for each sample, so it needs 16 |

On a virtual clock, the slowest of 80 new files appears after 22.5 to 24.5 s at 0.5 to 1 a second, and after 12 s at 2 a second, which is a bulk. With the store always reported
as slow, 1,200 simulation seeds formed 124 such groups and had no violation.

Still in series, and so over 30 s from about 13 names: a delete or rename after a save, files that other clients have pending changes to, and everything without a sequencer.

### A race in a group (order-2)

At first a resolver stopped at an embedded put that lost a race, and fenced the rest. `TestSlowStoreKeepsTheOrderAfterALostRace` shows the result: f5 loses, the gateway is cut off
after every put but that of f8, and f9 appears without f8. Reading the code for it found a second path, on any store: a later save overtook an embedded delete
that was waiting for the lost save (`TestDeleteInAGroupWaitsForASaveThatLosesARace`).

| Option | Verdict |
|---|---|
| Remove the groups | Not built. A slow store alone would again take over 30 s |
| The resolver makes every remaining put | Wrong. A delete overtakes the lost save, which the second test shows |
| Groups only of puts without prerequisites | Not built. Saves that keep a backup would be in series again |
| Each embedded put names the puts that it requires | Kept. The resolver leaves out only those, and makes independent ones in parallel |

The conditions are in the entry's header and not in the feed, so the apply function is unchanged. A resolver of 9e351ba ignores them, so these groups now need format version 4.

That left one case, which a first version of the manual wrongly excused: if the put of `x.bak` loses, `x.dwg` must not be replaced, so no later save may have been stored.
Now later puts wait until every earlier put's prerequisites have won, and a save with a prerequisite joins no group on a slow store. **That costs time.** The slowest of 30 saves,
in seconds from its acknowledgement, on a virtual clock with 2 s for each request, one run each:

| Saves with a backup | Saves/s | Before, out of order | Later puts wait | Also no such group (kept) |
|---|---|---|---|---|
| One in six | 0.25; 0.5; 1 | 27; 27; 28 | 42; 28; 33 | 35; 26; 31 |
| All | 0.25; 0.5; 1 | 32; 27; 21 | 51; 27; 21 | 45; 32; 21 |

The time is spent before the put, and it is the open bug order-3. A wrong order ranks above a late save. Replacing `x.dwg` although `x.bak` has lost would remove the cost,
but a name would then decide whether content keeps a holder, so it was not built.

## Runs with both

One run each, with four sites. All four clusters shared eight cores with a compiler.

| Run | Before | After |
|---|---|---|
| 2 s for each request: slowest save to appear | 33; 39 s | 26.8 s |
| Probes over 30 s | 8 of 528; 20 of 515 | 0 of 486 |
| 80% of requests get a 503: slowest read | 15; 28 s | 3.7 s, and none failed |
| Requests a second, before and during | 139 to 195; 127 to 180 | 126 to 178 |
| The same at 50% | 238; 205 | 221 |
| Probes over 30 s | 58 of 528; 48 of 506 | 45 of 538 |
| `check --overload throttle-store`, twice, seed 13621839765409787301 | 6 late failures | No violation in 4,431 saves. 7 of 35,926 reads failed, in time |
| `check --overload slow-disk`, four times, seed 8379557927092451644 | 3 stale reads, 1 needless copy | **Failed:** no stale read in 3,143 saves, but 2 needless copies |

Each of those copies held the common parent of two overlapping saves, as in [check-7](bugs/check-7.md). Nothing was changed for slow disks, so their stale reads may recur.
