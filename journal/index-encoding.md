# Index encoding

All figures come from a shared 32-core machine with a load average between 20 and 280, so CPU time per
item is given where wall time would mislead.

## Problem

A gateway holds 55 million files in 12 GB, which is 218 bytes a file, and downloads them in 5 minutes at
500 Mbit/s, which allows 340. By arithmetic, the protobuf `Entry` is over 400 bytes: a security
descriptor of 150, a name of 45 that the key repeats, a 32-byte hash, a 32-character ETag and version
ID, and seven timestamps. Block compression removes repeated descriptors, but not the rest. The digest
also needs bytes that are equal at all sites and in all releases, which protobuf does not promise.

## Choice

Files and directories have a handwritten encoding (`docs/format.md`). The other tables are small or
rarely used, and stay protobuf.

| Measure | Bytes saved per file, by arithmetic |
|---|---|
| Security descriptors interned | about 150 before compression |
| Spelling as a case bitmap over the key | 38 |
| ETag and version ID in binary | 24 |
| Times relative to each other | about 35 |
| Adopted content's hash derived, not stored | 32, for adopted files |

Measured on generated trees, directories included: 150 bytes a file in a snapshot and 180 on disk. The
random fields (hash, ETag, version ID, save ID, file ID, save time) are 96 of those, which is the floor.

Options that were not built:

- Descriptor IDs from a truncated hash need no counter, but 8 bytes would let a user search for a
  colliding descriptor, and 16 cost more than a varint. The apply function is deterministic, so
  sequential IDs agree everywhere. They must be assigned in feed order, whenever the row is encoded.
- Interning sites and users: block compression already removes most of their 14 bytes.
- Tombstones beside live children: one lookup fewer for an absent name, but listing and the emptiness
  check of a directory would pay for every temporary file it ever held.

The risk of a handwritten codec is a forgotten field, so a test fills every field by reflection.

## Durable before visible

Readers use a Pebble snapshot that `Publish` swaps, so the sync happens outside every lock that a client
needs. The caches of directories and descriptors empty themselves at 32 MiB: a miss costs one lookup, so
an LRU list would cost more on hits than it saves. Without cgo, Pebble's block cache is on the Go heap,
where the collector doubles it, so the default is 256 MiB and the page cache does the rest.

## Applying 50,000 saves a second

`BenchmarkApplySaves`: 10,000 saves an update, each an intent and an outcome, in 500,000 files.

| Version | CPU per save on the sequential path |
|---|---|
| Rows prefetched in parallel, with one iterator per sorted group | 22 µs |
| Also: one state per name, decoding before and encoding and hashing after the apply function in parallel, a branch-free ASCII fold | 12 µs |

The guess was that row lookups would dominate. With them prefetched, the profile was flat: decoding
2.5 µs, encoding 2.7, hashing 1.6, repeated map lookups 2.7 and folding 2.6 (now 1.4). The second row's
changes were measured only together, and left the frozen digest unchanged. The largest remaining item
is Pebble's memtable insertion, 2.8 µs.

## Bounding the writers table

Writer IDs are new at each start. Expiry by age or by a global count would forget a gateway that runs
cut off for long enough, and its next submission would never apply. So each site keeps its last 1,024
writers: only its own restarts can evict one.

## What only 55 million files showed

The first full run met the targets for size and start-up (188 s to ready, 686 MiB), and missed two.

**Lookup p99** grew from 1.4 to 3.5 times the small namespace's as the block cache filled. The garbage
collector was suspected, but the profile had 42% in the cache's eviction. Pebble uses only four shards
when its usual number would make them smaller than 4 MiB, which halving the cache to 256 MiB had caused,
and its clock hand can traverse a whole shard. Creating a larger cache and reserving the excess keeps
128 shards. In-process path lookups with a full cache: p99 5.0 ms before, 0.47 ms after.

**Catch-up** ran at 6,900 saves/s with 1,914 MiB resident.

| Change | Index alone, on a copy of that index |
|---|---|
| With the cache fix | 23,000 to 28,000 saves/s |
| Parent directories prefetched too, by 16 tasks instead of 8 | 31,000 to 48,000 saves/s |

Reading the code showed a third cause: the file system computed a path for every change notification,
which is several cold reads, while the events waited in a queue. Over 4,096 simultaneous changes now
become one rescan, except for open files. That change was not measured alone. With all three, the
gateway caught up at 45,000 saves/s with 1,452 MiB, at a load average near 80.

## Catch-up on separate machines

The guess was that the 45,000 saves/s above were due to the busy machine, and that a quiet one would pass
50,000. It was wrong: on an idle 8-core virtual machine that also ran the store, the same command gave
31,800. The shared machine had 32 cores for the parallel reads.

A save costs about 100 µs of CPU on those machines, and the reads run in parallel, so the rate follows the
cores. A profile on 8 cores had 53% in the row reads (14% for parent directories), 13% on the
sequential path, 9% in flushes and compactions, and 6% in decoding the feed. More than half of the reads'
time is data blocks that miss the block cache, which no cache within 2 GiB would hold. The live heap was
470 MB, so the collector, the other suspect, was not the limit.

Fourteen gateways with 55 million files each replayed the same 2,000,000 saves from a saved copy of their
state, alternating between builds. Seconds, median (range), with the number of runs:

| Build | 8 cores | 4 cores | 2 cores, index larger than memory |
|---|---|---|---|
| All rows read before the apply function | 54 (50 to 69), 9 | 75 (66 to 92), 16 | 133 (119 to 152), 3 |
| Rows read during it, in groups in feed order | 48 (45 to 63), 8 | 74 (64 to 93), 16 | 148 (148 to 163), 3 |
| Also Bloom filters at the lowest level | 44 (40 to 56), 9 | 69 (60 to 75), 24 | 130 (122 to 137), 3 |

The second build also formats object keys without `fmt`, which was not measured alone. Its overlap gains
only where cores are idle, and costs about 8% more CPU, probably because groups are sorted separately and
read a shared parent again. Its first run on each machine was profiled for 8 s. Pebble by default ignores
the filters of its lowest level, where a loaded snapshot lies, so each new name had cost a data block.

The target is still missed. Not tried: updates larger than 8 MiB, which would merge more saves of busy
names; 4 KiB blocks; a bitmap of removed directories instead of reading each parent; and reading the next
update's rows while the previous one commits.

For the figures under load in `docs/scale.md`, which followed these catch-ups, two temporary patches were
used: maintenance rounds 10 s apart at the gateway that wrote snapshots, and lookups that accepted a larger
size, because the replayed saves had grown some files. An earlier round of 2,000 lookups per site, with
exact sizes and mostly without load, had ratios of 1.2 to 1.4 at p50 and 1.0 to 1.7 at p99.

## Catch-up with uniformly spread saves

The workload above flattered the index: its overwrites follow a Zipf distribution over 200,000 files, and its new
files go beside those. `--uniform` spreads both over all 55 million. The figures below are for that, from a real gateway pinned to
4 cores, with the store on loopback. The machine was shared (load average 25 to 140), and the same binary's CPU time per
save varied from 73 to 145 µs with its neighbours. So builds ran at the same time on two sets of 4 cores.

| 2,000,000 saves, start of the process included | Before: saves/s, µs of CPU per save | After |
|---|---|---|
| Load average 90 | 21,400, 152 | 30,500, 110 |
| 57; the faster build read 5 GB of evicted index from disk for both | 21,000, 156 | 22,000, 132 |
| 60 | 28,300, 117 | 36,600, 95 |
| 43 | 31,300, 108 | 46,700, 73 |
| 25, alone | | 43,300, 83 |
| 35, alone on 8 cores | | 65,400, 84 |

The target is met on 8 cores and missed on 4. Peak memory stayed under 1,550 MiB, and the index under 10.8 GB.

Both builds gave the same digest at the last position, and the new one opened the old one's index.

**The floor.** 50,000 saves/s on 4 cores allows 80 µs each. Half of the saves replace a row, whose old bytes the
digest and the apply function need. No cache within 2 GiB holds those, so each is one 8 KiB block: a read, a checksum,
decompression, two allocations and an eviction, about 35 µs on this machine. That is 18 µs a save. Decoding the feed (7),
the apply function (7), encoding and hashing (5) and compaction (12) bring the floor of this design to about 50.

What each change gained is its share of the profiles, at 138 µs a save before and 102 after:

| Change | µs per save, before | After |
|---|---|---|
| Open intents in memory, so one search fewer in each level; names sorted 4,096 at a time instead of 256 | 9.4 in the write buffers, 8.1 opening tables | 3.5, 4.2 |
| Parents read with one sorted iterator | 22 | 18 |
| The IDs of live directories in memory during a long catch-up (36 MB, from a scan of 2 to 3 s) | 18 | 0, after the scan |
| Descriptor IDs found with the rows, in parallel | 5.1, most of it sequential | 1.8, and 2.1 in parallel |
| Writes sorted before the commit | 3.7 | 1.1 |
| Versions located during the commit, instead of under the replica's lock | 3.2 sequential | under 1; no CPU saved |

The intents and the directory cache also serve small updates, as at 1,000 saves/s. That gain was not measured.

What failed:

- Updates of 16 MiB, with a compaction threshold of four level-0 tables instead of two: 31,344 against 31,338 saves/s, and
  compaction kept its 12% of the profile.
- Transparent huge pages for the heap, on the guess that address translation made everything slow: 36,800 against 35,900
  saves/s, and 70 MiB more.

Not built:

- **Loading the snapshot when that is cheaper.** It takes 150 s on 500 Mbit/s, so it wins beyond about 5 million saves. But
  the index is then 20 GB until the switch, against a limit of 12.
- **Applying only the incremental layers, in place.** That needs no reads. But a full rewrite comes after 32 layers, about one
  working week at peak, so the layers that a site needs after a week are usually gone. The manifest also has no digest per layer.
- **Reading the next update's rows during the commit.** The 4 cores are 82 to 90% busy, so it could gain a fifth at most. It is the next thing to try.

What remains is flat: no other item exceeds 5% of the profile.
