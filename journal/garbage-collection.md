# Garbage collection

## The problem

A save often names bytes that it does not carry: a rename, a conflict copy, a delta against its base, a
restore. Between choosing such a source and storing the entry, a site can be offline for weeks. The
plan was to condemn through the feed and wait until every site's drained sequence had passed the record.

## Why the drained sequence is not enough

Reading the uploader and the cache before writing any code showed four references that it misses.

| Reference | Why it is missed | Answer |
|---|---|---|
| A renamed pending change, an open working copy, a cut-off save | It is accepted after the record, and inherits a source from before | Each gateway lists what it holds. `Retain` and `Release` already marked every use, so they now count stored content too. |
| A cached manifest | It outlives its entry object, on disk too | It is trusted only if fetched since the last acknowledgement. The first rename of a large file after a collection or a restart costs one more GET. |
| A new site; two disks with one site name | No status yet, or one status for both | Each disk registers before it reads the feed. |
| A restore | It picks an old version on purpose | The cutoff is in the shared state, and history stops there. |

Holding the drained sequence back for open files was rejected: one database that stays open would stop
all collection. Putting the holds in each status would have added kilobytes to the feed every 15 s per
site, so they are an object that is written once per collection.

## Tombstones

Deleting a tombstone's key lets any delayed `If-None-Match` put succeed, and bring back a file whose
packs are gone. No wait rules that out, since a paused sequencer is not a site. So the collector
replaces the tombstone by one without content and removes only the index row, which is the scarce
resource. Creating the name again meets a 412, learns the tombstone and retries, with code that existed.
A late duplicate outcome could still revive the row, so an outcome at an absent name now needs an intent.

## Two collectors

A listing is not atomic. While one collector scans, content can move to a key that it has passed, and
another can delete the source ahead of it. A lease would need clocks. Instead the last collection
record wins, and a collector confirms through the feed that it is still the last before deleting.

## What the simulation found

In 512,000 seeds, 11 stored an entry that named a deleted pack. In each, a gateway lost its disk while
a paused or partitioned sequencer held its commit; the new process knew nothing of it and acknowledged.
The guess that every put is covered by a pending change was wrong. Options:

- Assume that no put is delayed for 48 hours. Rejected: a suspended machine does that.
- Delegate only once the intent is sequenced. That costs large files a round trip.
- **Chosen:** a commit carries its gateway's position, the sequencer returns it if a collection record
  came in between, and the collector outlasts the open intents. It costs nothing between collections.

All 11 seeds pass, and each logs the refusal. About 50 seeds ended a collector with a needless error
when its rival had removed the same tombstone, and 6 were the freshness check misreading a name that
was collected and created again.

30,000 seeds, half of them with collectors, deleted 150,181 versions, 23,268 packs and 35,496
tombstones. Removing one mechanism at a time:

| Removed | Failing seeds |
|---|---|
| The wait for gateways | 175 of 16,994; with the wait, about 3 in 10,000 failed at the time, mostly for other reasons |
| Holds | 0 of 2,526 |
| The expiry of cached manifests | 0 of 2,510 |
| The intent rule for late outcomes | 0 of 2,446 |

The last three runs were cut short on a busy machine, and the workload rarely keeps a file open for a
whole collection. Each of those mechanisms has a directed test in `internal/tools/collector` instead.

## Packs on real processes

A pack must be 48 hours old, so only the simulation had ever deleted one. A flag for a lower age would have
put a dangerous setting in the product. Instead the stand-in store can backdate what is written, and
`TestPackDeletionWithAnOfflineSiteAPausedWriterAndAKilledCollector` runs `gc` with its defaults.

An offline site stops a collection before it deletes anything, so the test needs the faults to begin after the last
acknowledgement. All deletions are also sent at once, which leaves no moment for a kill. A proxy in front of the
collector solves both: it holds each request to delete a pack, and forwards two of them. The test found no fault.

## Left open

- A restore reads history and then retains its source. If its process is suspended between the two for
  a whole collection, the restore of a version at the very end of its retention is reported as damaged.
- Every run lists all entries. Following the feed between runs would avoid that, but would make safety
  depend on the collector's own saved state; remembered headers are safe because versions never change.

## Export and the format

Export keeps a record of what it wrote, because size and time alone cannot tell its own outdated file
from someone else's. To check `docs/format.md`, a 70-line Python reader was written from that page and
the `.proto` files, without the row codec's source. It loaded a two-layer snapshot, matched the digest
and reproduced every file. It did not implement the apply function. Comparing afterwards showed one
undocumented row flag, and the page did not mention saves under open intents; both are fixed.
