# Snapshots

## Problem

A full snapshot of 55 million files is over 8 GB. It must be written from an office link, at any of 14
gateways, without a coordinator, and a wrong one is fatal once the feed behind it is trimmed.

## Incremental layers

The first idea was key-range shards that are rewritten when dirty. Arithmetic rules it out: directory
IDs are random, so saves in 10,000 directories dirty more than 99% of 2,500 shards. Smaller shards turn
that into a request per directory. So a snapshot is a full layer plus layers of changed rows: 300,000
saves made a layer of 51 MB.

The changed keys come from a local log with one sequential row per batch. A dirty table would double the
random writes; a sequence number in every row would need a scan of everything, and rows for deletions.
The same log row holds the digest at that position, which lets a gateway check another site's reported
digest, and the snapshot's, although it applies batches in groups.

The first version collected up to 3 million changed keys in a map and then a slice: by arithmetic about
400 MB, in a process that had already been measured at 1.45 GiB of its 2 GiB. An external sort would need
temporary files. Instead the log is read once per range of keys that fits in 64 MiB, and a log with over
512 MiB of keys gives a full snapshot, which bounds the number of passes. The first version's memory was
never measured; `docs/scale.md` has the present one's.

Layers are never merged with each other. The full rewrite at an eighth of the base bounds the load time,
and costs an 8 GB upload after about 6 million saves.

## Loading

Shards become Pebble tables and are ingested under a second key prefix; one synced write switches
prefixes. That needs no directory swap, works on the in-memory store of the simulation, and keeps the
old state readable throughout. The price is twice the disk during a reload. The digest is computed by
reading the result back: summing it while decoding would be free for the first layer but would need a
lookup per row of the others, and would not check the ingestion.

A package-level Zstandard encoder failed: it holds channels, which cannot cross `synctest` bubbles. Each
writer has its own, and shards under 16 KiB are not compressed, so the simulation allocates none.

## Who writes

The conditional put of the manifest makes any number of writers safe. The claim only saves uploads. It
is judged by whether its ETag changed during a round, because clocks may be a day apart.

A diverged gateway could spread its state, so it writes only if it is not outvoted by the other sites'
digests. The first version also refused whenever the latest snapshot differed, so one wrong snapshot
would have stopped all later ones. A majority now replaces it.

## Lookups while a snapshot is written

On separate machines, lookup p99 was 2.4 times that of a small namespace while the gateway wrote a full
snapshot. The writer read 10 GB through the block cache, compressed on four tasks with a new encoder for
each shard, and left about 16 KB of garbage for every block, since Pebble without cgo allocates each on the Go heap.

It now reads a Pebble checkpoint, which is a directory of hard links opened as a second database with 32 MiB of
cache. Pebble has no option to keep one iterator out of the cache. It also compresses on the task that reads, with
one encoder, and pauses after each shard for twice as long as it has worked.

A gateway with 55 million files on 4 cores, and one with 55,000 on four others, answered alternate lookups over SMB for 16 to 20 s.
There was no other client load, and the machine was shared (load average 45 to 120). A temporary patch started a full
snapshot at once, with uploads limited to 500 Mbit/s. The three changes were measured only together.

| Lookup p99 relative to the small namespace, each run | 4 cores | 2 cores |
|---|---|---|
| No snapshot | 1.98 | 2.08 |
| During a snapshot, before | 4.72, 4.68 | 20.7 |
| During a snapshot, after | 1.88, 2.18, 2.42 | 2.63, 3.27 |

The small namespace's own p99 was 2.1 to 4.4 ms, about four times its p50, so these tails are partly the machine's. Most of the
writer's effect is gone, but the target of 2 is not shown to be met. Without a snapshot, a cold lookup spends 58% of its CPU time
reading rows, two or three for each component of its path.

The price is time: a full snapshot takes about 2.4 times as long. Nothing waits for one.
