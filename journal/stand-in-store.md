# The stand-in store

Problem: the testbed needs an S3 server that is linearizable, survives the loss of a node or its disk, and is
not the benchmark's bottleneck. MinIO on one drive has no replication, and its conditions have known holes.

All figures are single runs on a busy shared machine (32 virtual cores, one ext4 disk, load average 5 to 30),
through the AWS SDK on loopback. Options without figures were rejected by argument and not built.

## Old and empty disks
Raft assumes that a disk never forgets. With nodes A, B and C: B lags, A and C commit, A returns with an old
disk, and A and B elect a leader without the committed entries.

| Option | Verdict |
|---|---|
| Special handling for an empty directory | An old copy looks like a normal restart. |
| Clean-shutdown marker, inode number, incarnation counter | A block-level copy preserves them all. |
| Rejoin as a learner under a new ID | Still needs the node to know that its disk is old. |
| **Distrust the disk at every start** and ask all peers for their term and last entry | Chosen. |

The node then casts no vote in the highest term it heard of, and supports no candidate whose log is behind any
peer's. If the leader believes that it has entries that it lacks, it raises the term, because etcd's Raft never
lowers a follower's match index within a term. An ordinary restart causes no election.

The cost: a node cannot start while another is down. Two nodes down is an outage until both are back.

Removing the vote floor or the raised term each makes the tests hang. Removing the read barrier makes Porcupine
report an illegal history. The unmodified code passed 400 faults (kills, pauses, old disks, empty disks, all nodes
at once) with 261,965 operations and 56,179 acknowledged puts. Partitions and power loss were not part of that run.

## Fail-over
Storage writes are asynchronous, so a slow fsync does not delay heartbeats (40 ms). The election timeout is 400
to 800 ms. A follower whose stream from the leader closes campaigns at once, in turn with the other; pre-vote
makes a false alarm harmless. 30 s of saturating puts at a load average near 30 caused no election.

| Leader is | Client prefers | Time to the next successful put, median (maximum) of 10 |
|---|---|---|
| killed | either | 73 ms (86) |
| paused | a follower | 508 ms (769) |
| paused | the leader | 1,018 ms (1,020); 3,020 ms before the client compared endpoints (`s3-client.md`) |

Found by the fault test: a node that catches up by snapshot never sees its own proposal applied, and waited out
the 10 s timeout. Installing a snapshot now fails the pending proposals.

## Bodies
Bodies up to 128 KiB travel in the log, which costs one group-committed sync. Larger ones are files, synced on a
majority before the command that names them. Each node fetches the files it lacks within about a second, and
all of them before it answers after a start. So one disk may be lost at a time; a second loss before the first
node is healthy again, or during that second, can lose an object.

| Body | Bytes written per node / bytes stored |
|---|---|
| 4 MiB | 1.0 (840 MB for 839 MB) |
| 64 KiB | about 6 (3,109 MB for 524 MB): log and state each pass through Pebble's write-ahead log, flush and compaction |

If small bodies ever saturate the disk, let the state refer to the log entry instead of copying it.

## Throughput
`go test ./testbed/store -run '^$' -bench Requests -benchtime 3000x` (150x for 4 MiB); with three nodes
the client talks to a follower.

| Load | One node | Three nodes |
|---|---|---|
| 1 KiB put, one client, median | 2.0 ms | 3.0 ms |
| 64 KiB put, one client, median | 3.0 ms | 4.5 ms |
| 1 KiB get, one client, median | 0.8 ms | 1.7 ms |
| 1 KiB put, 64 clients | 5,500/s | 5,500/s |
| 4 MiB put, 16 clients | 1,200 MB/s | 580 MB/s |

Equal rates on one and three nodes showed that consensus was not the limit. The garbage collector was: Pebble's
memory is outside the Go heap, and the SDK allocates much per request. In longer runs, `GOGC=800` in client and
server raised puts from 9,200 and 8,500/s to 13,100 and 12,600/s, and gets from 19,200 and 18,500/s to 48,300 and
47,100/s. The `store` command therefore holds a 128 MiB ballast (not measured alone); with it three nodes took
15,000 small puts/s from 128 clients.

Five million objects on one node (`GOGC=400`, 4 cores each for client and server): 14,300 puts/s, listed at
250,000 versions/s by 50 clients, 0.9 GB of disk, 1.35 GB resident. An empty node was healthy after 4 s with
308,000 objects and 1.4 GB, under load.
