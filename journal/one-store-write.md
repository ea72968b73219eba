# Fewer store writes between a save and its open

A save waited for three store writes in series: intent, entry, outcome. Only the entry decides anything. A review's traces put 53 to 63 ms of the median in the wait
for the intent and 49 to 55 ms in the outcome's append. 86% of the slowest saves were large files, which a relay forwarded in steps of 4 MiB.

The floor is half of each round trip, one store write and the bytes once. Two writes remain, so the design's own floor is one write higher.

| Step | State | Gain by itself |
|---|---|---|
| Packs of 1 MiB | Built | **Nothing measurable:** p99 568, 670 and 635 ms against 646, 621 and 596 at 9e351ba. We had calculated 50 ms for a file over 4 MiB, and the review's prototype had 570 ms |
| Early outcomes | Built | p50 287 to 297 ms without, 220 to 246 with. Small and warm p99 473 to 491 without, 391 to 404 with. p99 of all saves 568 to 670 without, 521 to 599 with |
| The intent beside the put | [Not built](#the-intent-still-goes-first) | About 50 ms for small files, by the review's unsafe prototype |

Those are three alternating runs on an idle machine, and every target is still missed. The p99 of large files varies from 0.8 to 2.0 s between runs,
which would hide 50 ms. So small packs are neither confirmed nor refuted; remove them unless a run with fixed sizes shows their gain.

`load` now reports each probe's time above its own floor, which depends less on the sizes that a run draws. A run on four shared cores had a median of 564 ms, nearly
twice that of an idle machine. So early outcomes were first compared under a light load: `wan` with three sites, 8 saves/s and no other reads, for 30 s, alternating
`feed.disable_early_outcomes`, on four cores of a busy machine. Every byte was checked. A p99 rests on five samples.

| ms | p50 | p99 | Above the floor, p50 | Above the floor, p99 |
|---|---|---|---|---|
| Without | 344, 323, 311 | 705, 644, 782 | 185, 171, 152 | 507, 443, 536 |
| With | 270, 268, 280 | 508, 688, 644 | 109, 103, 126 | 306, 517, 420 |

## Smaller packs

With equal links, the largest pack sets the lag of the whole transfer, because the downlink never catches up. So the first 32 packs are small, and not only the last ones.
That is at most 24 more puts for a file, and four times the reads for a cold fetch of those 32 MiB.

| Option | Verdict |
|---|---|
| 1 MiB for everything | Not built. A backlog would pay four times the puts, and nobody waits for it |
| The relay forwards parts of a 4 MiB pack | Not built. The entry would still wait for the store to take all 4 MiB |
| Small packs for every new save | Built first. Without a relay they gain nothing. They also made a test random, which damaged "the" pack of a 2 MiB file |
| Small packs while a relay forwards them | Kept |

They exposed an older waste. A file that grew past 4 MiB after a flush streamed the chunks of its draft again. A scenario had passed only because they did not fill a pack.

## Early outcomes

A successful put is durable, and its open intent guarantees it an outcome. So the sequencer sends the outcome at once to the sites that use the file or save in its directory.

| Where the site keeps it | Verdict |
|---|---|
| In the batch, shown before its put returns | Wrong. The batch can lose its sequence |
| Only for readers, and a writer waits for the feed | Wrong. In an outage the wait never ends, and the save must be accepted |
| As a pending change | Not built. It would count as unstored, and as this site's own in every verdict on a stale save |
| In the index | Not built. Digests, snapshots, the resolver and the standby all need the index to be the feed's |
| A fixed entry on top of the index | Not built. A backup takes the file ID of another name, and a batch can revoke access meanwhile |
| The apply function's own result, on top of the index and recomputed after each batch | Kept. The view is always one that some order of the feed would give |

The list is one row of the local state, synced before it is shown. That gives it the journal's guarantees, including the standby's copy, and costs a site one sync for each
group of them. Keeping it only in memory fails the simulation at seed 25, and with pairs at seed 213.

- **Only plain saves.** A delete, a member of a group, a backlog's put, a save whose predecessor is missing and one that changes a lineage's revocations all wait for the feed.
  An early delete would let a local rmdir overtake it.
- **The uploader waits** while a local change has the name of an early outcome. Otherwise the feed could get the successor first and skip the version, with its metadata and file ID.
  The wait stops all of that site's uploads. It normally lasts one append, and until a resolver acts, 5 to 18 s, if the sequencer and the writer are both lost.
- **A site has not "seen" it by feed position.** So a lock file records the save IDs of the early outcomes in its directory ([flake-1](bugs/flake-1.md)).
- **A backup's outcome goes along.** A site that only reads `x.dwg` does not use `x.bak`, whose put is its predecessor.
- **Format version 4,** because a standby of 9e351ba would neither show the row nor wait for it.

The random faults seldom fall between two writes of one commit. So a probe drops the sequencers' puts from each step on, cuts the writer off, and restarts or fails over the
reader in an outage, or has it save an edit. It was written first and passed without early outcomes. With them and small packs, 6,000 plain seeds, 2,200 with pairs and 300 with SMB clients had no violation.

A wrong guess: the row's lock was a mutex, held across the sync. The simulation's scheduler is cooperative, and hung.

### Appending outcomes later

Once no reader waits for an outcome, it could ride with the next intent, which would then find the pipeline emptier. The feed's tests on a virtual clock, with a latency tail
and 6,000 saves for each cell, in ms from the commit:

| An outcome may wait | Saves/s | Stored, p50 and p99 | In the feed, p50 and p99 | Puts per save |
|---|---|---|---|---|
| No (kept) | 7 | 71, 180 | 112, 239 | 3.46 |
| | 42 | 86, 199 | 140, 280 | 2.38 |
| | 100 | 87, 190 | 142, 266 | 1.66 |
| 30 ms | 7 | 71, 172 | 135, 256 | 3.09 |
| | 42 | 81, 186 | 140, 258 | 2.36 |
| | 100 | 85, 190 | 140, 260 | 1.67 |
| 100 ms | 42 | 80, 186 | 145, 277 | 2.21 |

That gains at most 6 ms at the median, and costs deletes and the other sites 23 ms under light load. Twice the appends a second gained nothing: 87 and 209 ms at 42 saves/s.

## The intent still goes first

No code was written for this step. A stored change must appear within 30 s from the bucket alone, also if the saving gateway and both sequencers are lost. An intent does two jobs there: it says where
to look, and it names the key to fence, which ends the search.

| Option | Why not |
|---|---|
| The other sequencer holds the intent, and a marker makes resolvers list the directory | The marker says where, but not until when. A put can arrive after any listing, from a paused process or a slow request, and S3 cannot fence keys that nobody can name. The search would have to go on for ever, or rest on a time limit. The collector has the same problem with such a put's packs |
| A standing intent for each recently saved file | Safe, since it can be fenced. But losing a sequencer costs a read and a put for each, so only a few hundred can stand. That would cover the benchmark, which saves a file every 14 s, and neither new files nor a firm |
| Announce the intent when a file is opened for writing | Safe, and free for a save that takes longer than one append. The load's small saves take about 5 ms, and most styles write under a temporary name |
| Put the intent into the inbox, outside the feed's order | Still a write before the put. It saves only the queueing, about 15 ms, and the collector needs the intent in the feed's order |

The third is the one to try with real applications.

## Early outcomes

Commit ce5a13f1 with `wan` on 32 idle cores and tmpfs: three alternating runs of 45 s, without a violation. Save-to-open in ms, whose floor's p99 is 278 to 374.

| | 9e351ba | `disable_early_outcomes` | Default | Target |
|---|---|---|---|---|
| p50 | 301, 293, 281 | 287, 294, 297 | 246, 226, 220 | 210, **missed** |
| p99 | 646, 621, 596 | 568, 670, 635 | 592, 599, 521 | 500, **missed** |
| Small and warm, p99 | 497, 478, 466 | 491, 473, 477 | 404, 391, 399 | 360, **missed** |
| Large, p99 | 1,296, 932, 1,367 | 755, 1,290, 1,967 | 1,277, 1,661, 924 | |
| Above each save's own floor, p99 | 372, 354, 357 | 339, 369, 372 | 292, 342, 287 | 200, **missed** |

Both columns of this version have packs of 1 MiB, which gain nothing measurable.
