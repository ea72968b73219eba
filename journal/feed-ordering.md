# Ordering the feed without a leader

Figures marked *model* come from the package's tests: real clients and sequencers on a virtual clock, with the 14 `firm` round trips,
a store that takes 30 ms and 100 saves/s. They are the time from a commit's start until each site has applied its outcome, and count
protocol steps only. `save-to-open.md` has the figures of real processes.

## Which sequencer

Any number of sequencers is safe, but two that append at once starve each other: the loser needs a PUT, a GET and another PUT, and by
then the winner has taken the next sequence. There is no lease, so the gateways have to agree by themselves.

| Rule | Result |
|---|---|
| First healthy one in the configured order | Not built. Every recovery is a second fail-over, and lists in different orders never agree. |
| First in the list among those that appended in the last 2 s | Failed. With one site listing them in reverse, the starved sequencer turned unhealthy, everyone left, it won one batch and everyone came back. *Model* p99 was still 850 ms after 10 s, against 400 ms. |
| The healthy one that wrote most of the last 32 batches | Kept. All sites see the same batches, the majority reinforces itself, and one late batch does not flip it. |

That left one fault, which a test's maximum of 510 ms against a limit of 500 exposed. The abandoned sequencer still held a few records,
lost 7 races a second for as long as the load lasted, and so reported itself unhealthy all that time. It now drops its queue once it has
no subscribers and has been blocked for two timeouts. The gateways have sent those records elsewhere by then, and intents cover the dead.

Fail-over of one of two sequencers (*model*, 100 ms heartbeats, 500 ms timeout, sites at 10 to 250 ms; the maximum without a fault is 0.4 s):

| Fault | Slowest outcome | With a single sequencer, falling back to the bucket |
|---|---|---|
| killed | 0.76 s | 4.2 s |
| paused | 1.11 s | 4.5 s |
| cut from the gateways | 1.11 s | 2.6 s |
| cut from the store | 1.28 s | 6.1 s |

The standby needs no polling while the feed is idle: heartbeats carry each gateway's position, and it reads only when one is ahead.

## Bucket-only mode

One inbox object per batch was the first plan. Without permission to delete, that listing grows for ever, and objects must be read in order.
Instead each writer overwrites one key with everything it has unapplied. The listing is as long as the number of gateway starts, and
a changed ETag says what to read. The cost is one inbox PUT in flight per site.

The gateway that appended last keeps sweeping. Its batches carry its store latency, and a waiting gateway that is 1.5 times nearer takes over.
*Model*, starting with the farthest site as sweeper: p50 1.0 s, p99 2.1 s, maximum 2.6 s, 1.8 PUTs per save; the same with deletes denied.
Status records do not count as activity, or they would keep idle sites polling quickly.

## The floor

Reading `feed-floor` after every append puts two more requests on each save's path: *model* p99 411 against 353 ms. A read in parallel with the
append proves nothing, since the append may be delayed past it. No clock-free scheme was found that leaves the path: a paused writer needs its
next key to exist, and trimming removes it. So a floor read is a one-minute lease and deletion waits ten minutes. It fails only if a process is
paused for longer than the feed's retention with both of its clocks stopped. Readers need the check after a successful GET too, not only after
a 404: a paused writer can create a trimmed key again, with a valid hash chain.

## Catching up

A batch at peak holds about three saves. 50,000 changes/s at a 280 ms round trip would need about 4,700 GETs in flight from one site, which
is a storm. So the writer of every 512th batch also stores the last 512 as one segment. A reader tries segments after 16 hits, with a window that
grows to 48 objects of at most 2 MiB. *Model*: 20,000 batches in 5.6 s at 250 ms with 810 GETs, 512 of them because one segment was damaged on purpose.

## Requests that hang

Simulation seed 984281 reported a stored conflict copy that was applied after 38 s. A log of every request showed that none of that site's had failed:
`probeLostPut` had disabled its intent resolution, and the probed save was a chain of two puts, of which a refused put reveals only one. With
resolution enabled the copy took 9.8 s. The audit that followed found four real faults, none of which the simulation can produce, because its requests
fail independently of their keys and end within 3 s. *Model*, time until a stored change is applied, range of 10 runs (`isolation_test.go`):

| Fault | Cause | Change | Before | After |
|---|---|---|---|---|
| Reads of another intent's entry hang | Each pass waited 10 s for its slowest read, and an intent needed parts of three passes | One task per intent | 30.1 to 32.4 s | 7.2 to 9.5 s |
| Reads of another site's inbox object hang | A sweep read everything before it appended anything | A request may outlast its sweep | over 10 minutes | 7.2 to 9.2 s |
| One inbox listing is lost, with hedging disabled | The same, and a listing has 30 s to respond | The same | 30.2 to 30.7 s | 7.2 to 9.2 s |
| A batch takes 31 s to download | The timeout of a GET ignored its unknown size | The timeout doubles when it expires | over 10 minutes | 61 s |

A shorter attempt timeout was not built: the S3 client already fails a stalled GET after 3 s, and slow transfers would never end. Canceling a sweep's
slow requests has the same fault. Without faults, 2,024 bucket-only saves took 11,254 to 11,320 requests before and 11,265 to 11,311 after (three runs each).

These cases remain, by calculation. Every 64 intents whose reads hang delay the others by 10 s. A lost PUT is duplicated after 1 s plus 1 s per 64 KiB, which
is 9 s for a full batch but over 30 s for a single record above 1.8 MiB. A fence has 10 s to read and store its entry, so a site on a slow link leaves large ones to others.

## Wrong guesses

- Seed 984281 was blamed on the 30 s attempt timeout, because its log showed timeouts. They were those of the sites that the probe had partitioned.
- The sweeping gateway was to run an embedded sequencer. It needs only the inbox reader and one append, since it already follows the feed.
- A sequencer seemed to need to remove repeated submissions. The apply function does; a stateless sequencer that guessed wrongly would block a writer for ever.
- The state forgets old writers of a site name, so two gateways with one name could make a live writer's numbers stop applying. A forgotten writer now takes a new ID.
