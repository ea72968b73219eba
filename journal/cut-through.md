# Large files across both links at once

## Problem

One save in nine is over 1 MiB, and the p99 of all saves is a file of about 10 MB. Its floor is 160 ms of transfer and half of each round trip.
It took one and a half of each: the entry left when the packs' responses had come back, and the reader fetched each pack after hearing that it was stored.
New files, a fifth of the saves, were not fetched until someone opened them.

## Options

| Design | Result |
|---|---|
| The sequencer reads a stored pack and pushes it (f44568d) | Only for one pack, and every byte passes through one node |
| Readers fetch each announced pack (d954f75) | Overlaps the transfers, but adds the reader's round trip and a store read |
| Readers fetch from the writer's relay | Not built. Several relays would send to one downlink, each at its full rate |
| The reader's relay takes the pack from the writer's relay, and pushes it | Chosen. Pack reads fell from 1.0 to 0.1 per save |

The relay tells the gateway of a push only once it has the bytes, so there is nothing to cancel when an upload moves to another relay.
Entry objects take the same way, which leaves one sender per downlink.

**The early commit.** The entry follows the last pack, and the sequencer asks the relay whether the packs are stored. The ordinary commit is still sent
when the gateway knows that itself, and finds its put made. So the early one needs no failure handling. It records an attempt before its packs are stored, which
made attempts that are later fenced more frequent in the simulation, and showed a deadlock between a backup and its original.

## What each step gained

Three sites at 20, 80 and 250 ms on one 8-core machine, two runs of 40 s per row. Median time above the floor until the other site lists a warm file, in ms.

| | 1 to 4 MiB | 4 to 16 MiB |
|---|---|---|
| Pushes and the early commit | 230, 269 | 341, 346 |
| Also for a save that first waits for its predecessor, and with the appends below | 140, 162 | 184, 170 |

We had assumed that the first row covered all saves. Three of the six save styles rename the original first, and took another path to their packs.
Two more round trips were found in traces and not measured alone: a manifest was confirmed even if none of its chunks was reused, and the backup of a large file
waited for its manifest, which the sequencer now copies.

## Appends under a latency tail

With the tail, each of the two feed appends took 67 ms at the median, half of it waiting for the append in flight.
The feed's tests on a virtual clock, 6,000 saves per row, from a commit's arrival to its outcome:

| Design | p50, p99 at 100 saves/s, ms | Puts per save | p50, p99 at 21 saves/s | Puts per save |
|---|---|---|---|---|
| One append at a time; repeat after three times the mean | 163, 351 | 1.34 | 152, 336 | 2.17 |
| Repeat the slowest 15% | 157, 307 | 1.48 | 149, 295 | 2.44 |
| Pipeline at 45 appends a second | 146, 303 | 1.50 | 138, 312 | 2.93 |
| Both (chosen) | 142, 270 | 1.67 | 126, 259 | 3.32 |
| Both, with 30% | 136, 268 | 1.79 | 123, 244 | 3.61 |
| Both, at 90 a second | 155, 305 | 1.95 | 127, 266 | 3.32 |

More appends are slower, because the four in flight are then often all behind a slow one. A store without a tail keeps the cheaper schedule.
The two appends still add about 105 ms to the median. Only taking them off the path removes that.

## Measuring on virtual machines

The first run on a new virtual machine was always the slowest. A fifth of its processor time was the host mapping each page at its first use.
The stand-in store also stopped for about 0.6 s at intervals. We suspected its preallocated logs on tmpfs and its 64 MiB memtables, and removed both.
