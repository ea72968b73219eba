# Save-to-open between offices

Done plainly, a save crosses the WAN in four round trips: intent, put, outcome, and the reader's fetch. Physics needs half of each site's
round trip and one store write: 177 ms for the slowest `trio` pair.

Figures are from `scripts/measure-feed.sh` on an otherwise idle 32-core AMD EPYC, with the three-node stand-in store, in ms, one per run.
All bytes were checked and no run had a violation. Runs are 12 to 24 s, so a `trio` p99 rests on about 500 samples. *Model* figures come from
the package's tests on a virtual clock (see `feed-ordering.md`) and end when the outcome is applied.

## Result

Commit 29cbff4, full load, on the machine's disk, with one other cluster running beside each. Small files, p99:

| Profile | Warm | Cold | Target | PUTs per save |
|---|---|---|---|---|
| `trio`, 64 KiB, from the start of the save | 235, 214, 215 | | 285 | 3.5 to 3.7 |
| `firm` | 383, 386, 384 | 517, 539, 525 | 500 warm, 1000 cold | 1.41 to 1.45 |
| `firm-slow` | 680, 642, 668 | 814, 791, 855 | 2500 | 1.52 to 1.54, which misses 1.5 |
| `firm-slow` without pipelining (reduced load, tmpfs) | 764, 772, 784 | 887, 931, 949 | | 1.21 to 1.27 |

## What each fast path gains alone

Each row turns one switch off at commit 150f05c. Nine `trio` or three `firm` clusters ran at once, on tmpfs; `firm` had 140 sessions and one read per save.
`trio` is start of save to open, 64 KiB warm; `firm` is acknowledgement to open, small files. All are p99.

| Turned off | `trio` warm | `firm` warm | `firm` cold | Remark |
|---|---|---|---|---|
| nothing | 238, 214, 211 | 390, 371, 383 | 541, 535, 465 | |
| delegation | 1600, 1584, 1566 | 1746, 1663, 1729 | 1073, 1131, 1071 | Also removes pushes, chains and copies, which need it. *Model*, alone: 833 against 353. |
| push | 521, 464, 456 | 658, 627, 663 | 656, 657, 665 | Egress is unchanged by file pushes here, because the load opens every version. |
| chains | 471, 467, 463 | 729, 715, 703 | 517, 516, 518 | One save in six keeps a `.bak`, so it sets the p99. |
| directory push | 230, 215, 214 | 360, 362, 344 | 624, 639, 614 | `trio` cold: 476, 454, 454 against 215, 200, 197. |
| floor lease | 254, 232, 220 | 446, 456, 452 | 525, 575, 592 | |
| copies | 252, 219, 207 | 378, 343, 389 | 523, 552, 539 | No latency gain at 500 Mbit/s. Upload per save: 77 to 82 KiB against 65. |
| early intent | 245, 226, 219 | 385, 393, 379 | 536, 554, 506 | 1 to 10 ms at the `trio` median; nothing measurable in `firm`. |
| pipelining | 252, 216, 210 | 399, 404, 367 | 460, 408, 494 | No gain with this store, and 1.39 PUTs per save against 1.49. |
| hedging | | | | *Model*, 1% of requests 1 s late: p99 1972 against 367. Real processes are below. |

## Decisions

**Pushes** leave when the sequencer receives the object, before the intent is durable, since content is addressed by hash. They arrive
about 10 ms (`trio`) or 135 ms (`firm`) ahead of the outcome. A push is wasted if nobody opens that version, which this load does not show.
At first any read subscribed a site to the file's whole directory. That doubled `firm` egress, from 149 to 189 KiB per save to 297 to 334, because one
visit to a busy project brought all of it. Now only a save does: 155 to 190 KiB, with the same cold p99.

**Chains.** The plan was to send `x.bak` and `x.dwg` as one request. But the `.bak` put has left before the application renames the
new file, and holding it back would be a guess. So the second request repeats the put in flight at its front, and the sequencer makes it once.
With copies, the repetition is only a header. A chained attempt that is found in the journal has to wait for its prerequisite again, since that may have lost.

**Chains without a sequencer.** Chains were at first used only with a sequencer, which makes the repeated put once. In bucket-only mode a `.bak` save then
passed through the inbox four times, and only warm files have a `.bak`, so warm files were slower than cold ones. Chaining there too lets the gateway repeat the
put in flight: one of the two is refused and reads the head. `firm`, bucket only, 25 s runs alternating on a 32-core machine, with only `firm-slow` running beside it:

| | Warm p99 | Cold p99 | PUTs per save | KiB sent per save |
|---|---|---|---|---|
| Before (bd10ca1) | 3956, 4091, 3998 | 2545, 2435, 2356 | 1.95, 1.91, 1.91 | 88, 78, 69 |
| After | 2560, 2456, 2428 | 2412, 2357, 2409 | 2.12, 2.13, 2.09 | 91, 102, 84 |

On an overloaded 8-core machine the warm p99 fell from 6.1 and 6.3 s to between 4.5 and 5.1 s, but the cold p99 rose from 3.9 and 4.0 s to between 4.2 and 4.8 s.
Sharing the put in flight within the gateway would remove the extra PUT, and was not built. `disable_chains` restores the old trade-off.

**The early intent** leaves when the uploader starts on a save, not while the client writes. Most applications write a temporary name, so the key is
unknown until the rename, and an open for writing that never saves would end in a fence. The gain is the preparation and transfer time, at most one append.

**Pipelined appends.** A first, unsafe version (the commit "Try pipelined appends and the inbox as the only write path") gained nothing at 30 ms,
and was removed. Then traces on an overloaded machine, where store requests took 65 ms, showed 260 ms inside the sequencer: two waits for the append in flight,
and three requests. Real object stores can be that slow, so it was built safely, with anchors (`docs/format.md`). *Model* p99, with and without: 353 and 345 at
30 ms, 442 and 478 at 60 ms, 559 and 663 at 100 ms, where it takes 0.38 feed PUTs per save instead of 0.10. It now engages only above 50 ms.

**Pacing.** A fast store would take one PUT per record, 2.3 per save. A flat limit of 38 a second added about 20 ms to the `trio` median, where it saved a
fifth of the PUTs. So small batches count a third against a limit of 30, and light load is hardly paced. The price is 3.7 PUTs per save at 21 saves/s on a store with no latency.

Pipelined batches are small under any load, so they got that discount too, and `firm-slow` missed its 1.5 PUTs. Reduced load (140 sessions, no reads, 25 s), each run beside one of the old build:

| A pipelined append counts | PUTs per save | Of the feed | Warm p99 |
|---|---|---|---|
| by its size (before) | 1.51, 1.49, 1.53, 1.50, 1.47, 1.50 | 0.33 to 0.37 | 626 to 692 |
| fully | 1.48, 1.50, 1.45 | 0.31 to 0.33 | 630, 635, 694 |
| four thirds (chosen) | 1.39, 1.36, 1.36 | 0.23 | 677, 662, 620 |

**The inbox as the only write path**, with the sequencer sweeping continuously and pushing (same commit, removed by the next): *model* p50 551 and p99 1420
against 192 and 346, and 1.2 feed and inbox PUTs per save against 0.33. It pays a LIST and a GET before each append, and three round trips for the writer.

**Hedging and the inbox on real processes.** `firm` with 140 sessions, 20 s, two clusters at a time on a busy 32-core machine. The inbox commit has no gateway binary, so its
five changed lines were applied to a later build. The tail is the store's `slow_rate` fault.

| | Warm p50 | Warm p99 | Requests per save, PUTs |
|---|---|---|---|
| Default | 278, 265, 279 | 444, 421, 472 | 2.4, 1.40 to 1.46 |
| Inbox only | 807, 841, 850 | 1725, 1735, 1919 | 8.0, 2.43 to 2.56 |
| 1% of requests 1 s late | 258, 281, 273 | 926, 1395, 447 | 2.4, 1.37 to 1.45 |
| The same without hedging | 281, 259, 295 | 1483, 1603, 1695 | 2.5, 1.41 to 1.44 |

A fourth hedged run, alone and traced, had 525, and no stage over 420 ms. The two slow hedged runs were not traced and are unexplained.

**Saves through a temporary directory** (Office for Mac) waited a round trip for the mkdir of a directory whose files were never going to be stored.
The uploader now retires such names at once. This was found by reading the code and was not measured alone.

## Where the time goes

`sitefs-testbed stages` at commit 733a09c, one `trio` and one full `firm` cluster on the same disk. Medians of the three runs' p50 and p99:

| Stage | `trio` | `firm` | Floor in `firm` |
|---|---|---|---|
| accepted to sent (prepare, journal sync) | 2.4, 9 | 2.6, 13 | one sync |
| sent to received | 52, 128 | 22, 127 | half a round trip |
| received to intent durable | 1.5, 12 | 49, 92 | 0; needed only to reveal a dead gateway's put |
| intent durable to stored | 5.1, 12 | 36, 48 | 30 |
| stored to outcome durable | 4.0, 8 | 49, 62 | 0; needed only for the single order |
| delivered to applied (index sync) | 1.0, 3.5 | 1.5, 5 | one sync |

What remains above the floor is the two appends. Making the put together with the intent would hide a stored save if the sequencer and the gateway both died.
Showing an outcome before it is in the feed would save about 50 ms in `firm`, but needs visible state outside the feed's order. Neither was built then; [the second now is](one-store-write.md).

## Faults and limits

Four reduced `firm` clusters ran at once at commit 733a09c, which overloaded the machine in the first two runs. The fault came 5 s into 15 s. Warm small files:

| Case | p99 | Maximum |
|---|---|---|
| active sequencer killed | 746, 1028, 436 | 1164, 1294, 758 |
| active sequencer paused | 1544, 1526, 1036 | 1764, 2057, 1394 |
| store node 1, 2, 3 killed (the leader was not identified) | 936, 656, 406 | 1318, 911, 546 |
| no sequencer | 4460, 4666, 4148 | 5298, 5744, 4836 |

Without a sequencer the tail was again the `.bak` save, until it was chained there too; cold files had a p99 of 2.4 to 2.8 s.

One full `firm` cluster keeps about 12 cores busy. On three 8-core machines (commit 135e23f, tmpfs, 20 s) the overload hid the faults. Warm p99 by machine: no fault
1683, 2333, 3370; store leader killed 1061, 2101, 3493; active sequencer 1581, 2832, 3431; another gateway 1352, 2230, 2946. A build from 15 minutes earlier gave 678 without a fault
on a fourth such machine. Whether the machines or the builds differ was not established; on 32 cores the later build matches the baseline.

The builds were then run side by side under `taskset`, 8 cores each, swapping cores, for four rounds of 15 s. Warm p99 was 652, 957, 696, 607 at 4ff3bb4 and 1159, 918, 650, 580 at 1e11321:
no consistent difference, though 4ff3bb4 was ahead in four of five noisier comparisons before. The later gateways used 4% more processor time, and made 1.52 to 1.67 PUTs per save against 1.34 to 1.41, as pipelining does with a slow store.
One build varied from 1216 to 5918 between 8-core machines, which is enough to explain the suspicion.

`BenchmarkSequencerSaturation`, one run on 8 cores of a busy machine that also ran its four clients, with a store that discards entries after 30 ms:
19,700 saves/s of 8 KiB, 10,700 of 64 KiB and 1,290 of 1 MiB (1.35 GB/s). The profile is mostly TLS, socket calls and garbage collection. A real S3 client will lower these.

Further comparisons on single 6- and 8-core virtual machines were too overloaded to use, and a third of their clusters did not start, probably because the testbed's ports lay in those machines' ephemeral range.
Three of the runs that did start failed a check, one of them at 4ff3bb4, and the reason was not kept. No run under `taskset` failed.
