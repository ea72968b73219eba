# Pairs: replication and election

## Problem

An acknowledged save existed on one disk until it was stored. The audit lost 67 such saves with four disks, and a dead gateway stopped its office.
The aims were: no save lost with one machine, service again in 5 s, at most 2 ms added to the median, and no change for a single gateway.

## What is replicated

| Option | For | Against |
|---|---|---|
| Journal records, applied by a running second site | No replay at a takeover | Every package that recovers from the journal needs a second, incremental path. Blobs, the overflow queue and `unflushed-writes` are not records |
| Journal records, stored by a passive standby | Catch-up copies only live records | The journal must accept foreign IDs, and those three still need paths of their own |
| **Disk operations**, below `platform.Disk` and `kv.Store` | The standby is a disk with the same contract, so a takeover is the crash recovery that the simulation already tests. The journal's format is unchanged | Catch-up copies whole files. A takeover replays the backlog |

Only the last was built. The index is not copied this way, because each short absence would cost a copy of the whole index. It gets the feed batches instead, before the primary shows them.
A standby that followed the feed by itself could be a batch behind when an outage begins, and a version would go backwards. Cached content crosses the LAN, so a pair downloads nothing twice.

Commit 218be9f has four variants, and e0c3904 removes them. One SMB client beside the primary saved 400 files of 64 KiB, one at a time. It went on while a second client saved three files of 64 MiB.
Each cell has three alternating runs, in ms. Each variant differs from the chosen design in one respect.

Two 8-core virtual machines, with a TCP round trip of 3.5 to 3.7 ms between them:

| Design | Small save, median | Small save beside a large one, p99 | Close of the large one |
|---|---|---|---|
| Single gateway | 3.4, 3.4, 3.4 | 7, 5, 7 | 4, 3, 4 |
| **Chosen** | 8.2, 7.4, 8.4 | 29, 21, 21 | 156, 150, 117 |
| The standby syncs after the primary | 7.1, 8.0, 7.4 | 20, 31, 24 | 133, 163, 58 |
| The standby confirms from memory | 6.3, 6.9, 5.9 | 25, 19, 17 | 157, 123, 116 |
| One queue for the journal and the blobs | 7.2, 7.4, 6.5 | 211, 133, 213 | 114, 66, 116 |
| A large save is sent at its close | 7.8, 8.7, 6.9 | 42, 27, 22 | 1,180, 928, 643 |

The round trip hides the rest there. With both members on one of those machines, sharing its disk (its first round was slow for every design):

| Design | Small save, median |
|---|---|
| Single gateway, at 93ee7b8 | 6.3, 3.5, 3.5 |
| **Chosen**, at 93ee7b8 | 7.6, 3.8, 4.3 |
| Chosen, at 218be9f | 6.6, 4.3, 4.1 |
| The standby syncs after the primary | 6.5, 4.7, 4.9 |
| The standby confirms from memory | 4.2, 3.6, 3.5 |

So a pair adds one round trip and 0.3 to 1.4 ms. That is within 2 ms on a LAN whose round trip is under about 0.6 ms, which was not available to measure, and **a miss between these machines**.
Confirming from memory saves 0.6 to 2 ms, but a power cut that also kills the primary's disk would lose saves. Parallel syncs gain about 0.5 ms on this fast disk, which is within the noise of the first table.
Priorities and early sending each gain a factor of 5 to 10 in their column.

Concurrent saves also queued behind a journal round that only waited for the standby. The next local sync now starts during that wait, and rounds finish in order.
With 16 clients and about 180 saves a second on the two machines, the median fell from 10.6, 11.7 and 14.7 ms to 9.2, 8.1 and 11.3. A single gateway took 3.0, 2.7 and 2.4.

Replaying the backlog is the price of the design. A handover took 0.4 s with 10,000 unstored files and 1.8 s with 100,000 (one run each, in memory, on a loaded machine).
With the 2 s of an election, 5 s therefore holds up to about 150,000.

## Who serves

Two members have no majority, so the bucket is the third vote. No protocol can tell a dead primary from one that is cut off and goes on under P5, so both may serve. Safety comes from one rule:
**a copy is overwritten only if the primary's history provably contains it, or after it has been uploaded.**

- *Always uploading a returning copy* would be simpler, and save IDs make most of it harmless. But its tail holds saves whose clients got an error and saved again, so many takeovers would make a conflict copy.
  A timeline therefore records that its standby ran without a restart, which proves that the rest of the old journal was never acknowledged.
- *A session number alone* cannot tell an old image of the disk from the present one. The journal's length can, so two idle members compare that.
- *A new epoch for each restart* would let an isolated member that reboots twice overtake its successor. Only a takeover raises it.
- A standby that has seen both the peer and the store fail never takes over by itself. Nor does one that was switched off, and so cannot have seen that ([K22](bugs/K22.md)).

## What failed

| Found by | Fault | Fix |
|---|---|---|
| Simulation | After a quick reboot of the primary, the standby sat on the half-open connection for 30 s, because the peer as a whole was not silent | Each connection has the lease's timeout |
| Simulation | Reads of the record from before a split counted as proof that the primary was lost, and the standby published a hidden draft | The record ages only while the peer is silent |
| Simulation | One lost request looked like an outage, so both members served | Requests for the record are hedged after 600 ms |
| Reading that fix | A store that answers reads but refuses puts blocked a lone primary for ever | An open put counts as silence |
| A backlog of 40,000 files | With a near store, a closing primary dropped its standby from the record, won the election and handed over again, without end. The simulation's closes were too quick | A closed site decides nothing |
| Real machines | Catch-up waited for each file's sync, and ran at 52 MB/s on a disk of 135 | Eight syncs run at once |

Removing the wait for the record before a lone acknowledgement first took 3,551 seeds to detect, because the lease withholds most such responses anyway. Removing the replication of load records went
undetected for thousands, because the bucket has them too. Each now has a probe, and each of the nine mutations fails within about a hundred seeds.

## Last sweep

At ea31128, on 300,000 seeds that no fix was made against:

| Seed | Failure | Cause |
|---|---|---|
| 50095513 | No takeover | The standby had joined during an outage, and the primary failed 0.2 s after it, before the record could name the standby. That needs the command |
| 50139007 | Takeover over 5 s | In a volume's third second, the new primary waited for the feed, probably because an index at position 0 counts as lost |
| 50175620 | A deleted edit has no copy | A fault of the check. The user's own save arrived while a request waited for the lease, after the check had noted what was being deleted |
| 50274831 | A cached file is unreadable in an outage | A single gateway retired a stored save that it could not cache. Fixed in 6e18717 |

## Not built

- Damaged bytes in the primary's journal are reported, not repaired from the standby.
