# One resolver for each intent, a commit window, and failing over on silence

Figures marked *model* come from the tests of `internal/replication/feed`, on a virtual clock. The others are from real processes on a shared 32-core machine
at a load average of up to 120. The same load cost up to twice the CPU time from one run to the next, so small differences mean nothing.

## The problem

Fourteen sites on six cores queue 11,800 saves, two minutes of peak, while the store is paused. Then they continue at 100 saves/s. The backlog took one to two minutes,
and in that time the gateways resolved more intents than they made puts. The loop:

1. Each gateway starts 512 commits at once, so intents stay open for over 5 s.
2. All 14 gateways read each such entry and publish its outcome, and all 14 apply each of those.
3. Each fence lists, sorts and decodes every open intent.
4. Slow appends make the gateways change sequencer, which sends every commit again.

## Results

| Build | Backlog stored after, s | Resolved intents | Entry GETs | Fail-overs |
|---|---|---|---|---|
| 9e351ba | 56, 124, 136 | 14,754 to 25,958 | 53,194 to 90,633 | 108 to 193 |
| Ranked resolvers alone | 20 (one run) | 107 | 3,439 | 47 |
| With the fail-over rules and [the budget](store-throttling.md) | 16, 33, 20 | 83 to 1,209 | 734 to 10,549 | 0, 78, 14 |
| With the commit window | 23, 22, 22 | 183 to 261 | 1,275 to 1,713 | 0, 0, 0 |
| With the uploader's planning by directory | 13 (one run) | 5 | 381 | 0 |

The runs of the first three rows were interleaved. The ranks remove the collapse. The window does not shorten a good run, but it removed the bad ones.
What remains is CPU: applying the feed was 47% of a gateway's profile.

## Who resolves

Sites that have published in the last 5 s are ranked for each directory by rendezvous hash. The first reads after 5 s, the second after 10 s, and all others after 15 to 18 s.
*Model*, 200 intents that stay open for 14 s: at most 600 reads instead of 5,600.

| Option | Verdict |
|---|---|
| Rank all known sites, 3 s apart | Not built. With 13 dead sites the survivor would start after 44 s. |
| Resolvers announce themselves with heartbeats | Not built. It adds feed traffic exactly when the feed is slow, and a live gateway that cannot read the bucket still needs a fallback by time. |
| Skip intents whose owner is alive | Not built. An intent does not name its owner, and a new field would enter the state's digest. |
| Hash the name | Not built. Several gateways would each complete the same group of embedded puts. |
| Rank the sites that have just published | Kept. It needs no message or format. Dead sites leave the ranking in 5 s, and in an idle firm everyone resolves, which is cheap there. |

A rank's delay can be paid twice: once to reveal a stored change, and again to fence the put that it waits for. That would take up to 41 s. So the fence is due at the latest
25 s after the change can have been stored. After an outage all intents are overdue at every rank, so the ranks count again from its end.

A task checks that its intent is still open after it gets a permit, and again before it publishes. An embedded put is found through the intent's successors, without a scan.

## The commit window

A gateway starts with 32 commits in flight, and three times that for light work. The window grows by half with each round trip, and shrinks while commits take
a second more than six store requests. A direct commit leaves it once its intent is sequenced, since 32 puts that the store refuses would otherwise stop a site.
Its cost is a slow start of seven round trips to 512 commits.

## Failing over

A *model* test found a fault that no report had named. A gateway counted **its own** partitions against the working sequencer. After two of them it avoided that one
and used the standby, so that two sequencers competed for every sequence: 379 and 609 appends and lost appends of the standby in 30 s, and none now. The 1,000-fault check partitions gateways all the time.

| Rule | Appends of the standby without it (*model*) |
|---|---|
| No penalty unless the store or the other sequencer answered meanwhile | 38 |
| No move to the standby while the sequencer in use is healthy, even if it is penalized | 231 to 445 |
| A session that recovers first waits 0.5 s for the preferred one | 7 |
| A sequencer whose store answers may take 3 s for an append | 119 |

Lifting the penalty of a sequencer that had just appended was tried first. It raised the fail-overs between two overloaded sequencers from 10 or 11 in 30 s to between 11 and 17,
because an abandoned sequencer still appends its queue. Now such a gateway uses the inbox until the penalty ends (11 to 13).

The penalty also counted faults that have nothing to do with load. In the 1,000-fault check, a gateway used the bucket for up to a minute at a time. Each second of healthy use now cancels one abandonment.
In `TestSequencersThatWorkBetweenTheirFaultsAreNotAvoided`, the time without a sequencer fell from 33% to none, and p99 from 2.1 to 0.9 s. The test of overloaded sequencers still passes, and was not repeated on real processes.
**A wrong guess:** this was expected to change the check, whose gateways had no sequencer for 50 to 98% of each minute. It did not, since the check keeps each sequencer in a fault most of the time.

## Commits without a sequencer

*Model*, three sites, 300 ms store, time until every site has the outcome:

| Change | p50, p99, s | Verdict |
|---|---|---|
| None | 3.5, 5.2 | |
| List the inbox during the previous append | 3.6, 5.4 | Dropped. The sweeps are more frequent, but each uses an older listing |
| No pause between inbox puts | about 5% less | Dropped. It costs 20% more puts with a fast store |
| Count a slow poll towards the pause after it | 3.35, 5.2 | Kept |
| Also read busy inbox keys beside the listing | 3.2, 4.6 | Kept |

A commit is nine store requests in series, or 2.7 s, so little is left. [Overlapping the requests](backlog-groups.md#a-cheaper-commit-without-a-sequencer) later brought it to 2.7 and 3.6 s.

- A gateway now replaces a sweeper that is silent for 0.45 s and the time of its requests. The slowest outcome after a sweeper's death fell from 3.7 to 2.5 s,
  and after the last sequencer's from 4.0 to 2.9 s if it was killed, and from 6.2 to 5.0 s if it was paused.
- A sequencer spaces its four appends in flight evenly. At 2 s for each request, p99 fell from 8.0 to 7.2 s.
