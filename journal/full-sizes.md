# The firm at full file sizes

`firm` with a mean of 0.7 MB failed on separate machines in three runs of three: changes took over 30 s. At 256 KiB, files were also missing in mid-save,
and a load process reached 32 GB. That looked like a fault in P3.

## The cause

It was the load. Each save draws a new size, and the most popular file takes 6% of the reads. So now and then a file of over 100 MB is read whole
14 times a second in each of three offices. The load held every such read in memory and pulled it through one machine's network. Reads then last longer,
the file stays busy and large for longer, and every other session of that process waits.

| Run | Result |
|---|---|
| The old client, one busy 32-core machine, tmpfs, 25 s | Failed in the same way. 18 GB resident, and arrivals 1.3 s late |
| Contents streamed in 1 MiB blocks, the same machine, 20 s | No violation. 6 GB, mostly the SMB library's buffers for 2,100 sessions |
| Streamed, with a worker beside each gateway; 4-core machines, 60 s | No violation, but barely: the maximum was 29 s. Reads averaged 2.3 GiB/s and held three machines at 100% for up to a minute. Small warm p99 3.7 s |
| The same with `--max-reading 32` (409 of 42,000 reads drew again) | Reads of 0.6 GiB/s. Small warm p99 836 ms |

The missing files came from the same overload. In the reproduction the client took 22 s over a save that renames the original aside first.
The gateway hides such a gap for 12 s, and must publish a delete within 30. A slow *upload* opens no gap, since the tombstone and its replacement are one put:
40 MB files in all six styles, on links at 40 to 60%, gave none.

A queue for bulk reads in the gateway was considered and not built. One office would need over 10 Gbit/s of reads to get there.

## What the product did wrong

The traces of those runs gave the largest stage of each slow small save.

**Prefetch crowded out pushes.** Connections share a link equally, and a prefetch ran 32 requests of 1 MiB. A pushed file of 800 KB got 1/33 of the link and took 400 ms.
That was the largest stage in 155 of the 351 probes over 600 ms, though some of those were at a saturated machine. Three sites, 12 saves/s of 500 KB beside 0.9 saves/s of 40 MB, 36 s, several clusters at once
on a busy machine:

| | Small p90, ms | Small p99 | Large maximum, s |
|---|---|---|---|
| Before | 826, 737, 710 | 1243, 916, 879 | 5.3, 7.5, 6.0 |
| Requests of up to 4 MiB | 651, 383, 401, 364, 493 | 1033, 678, 767, 632, 936 | 5.8, 4.6, 5.0, 5.1, 5.1 |
| And a window that shrinks above twice the shortest request plus 100 ms | 545, 368, 349 | 754, 440, 396 | 15.5, **33.3**, 10.8 |
| The same, not counting requests that the cache answered | 336, 351 | 548, 600 | 5.1, 6.9 |

The last row is the best, and was still rejected. The row above shows what one wrong sample does to a window that is steered by delay, and a real store's latency varies
far more than the stand-in's. The emulated link also has no loss. On a lossy one each connection is slow and their number gives the throughput, so requests
return to 1 MiB once slow ones have shrunk the window. That case has a unit test, but no measurement.

**A large backup cost a round trip.** Renaming `x.dwg` to `x.bak` stores a manifest that names the old packs, which is safe only if it was read from the store.
A pushed or self-made manifest was not, so the put waited for a GET, and the new `x.dwg` waited for the put. The gateway now makes that GET when the version
arrives or is stored. The p99 of *accepted to sent* fell from 90 ms (one run) to 19, 13 and 23. It costs 0.3 GETs per save, and does not survive a restart or a collection.

## What did not help

**Pacing large writes.** On 4-core machines with disks of 250 MB/s, small acknowledgements had a p99 of 475 ms during a large save at the same site, and 95 otherwise. So a writer was made
to wait in `sync_file_range` whenever it was 4 MiB ahead of the device. Small p99 beside 150 MB saves, alternating on two machines: 63, 25, 75 and 105, 186, 349 ms with it,
against 52, 33, 50 and 222, 147, 123. On 8-core machines the same figure was 51 ms without any change, so the processor was the likelier cause.

**A slower fail-over.** A saturated machine makes gateways switch sequencers and repeat their commits: 470 switches and 4.2 entry puts per save in the reproduction.
Staying for 2 s when all sequencers fall silent together changed nothing: 47, 116, 116 switches against 50, 117, 146. The likely reason is that a slow store makes the active
sequencer report itself blocked, while the idle one looks healthy.

## Damping the fail-over

An audit with 1-core sequencers then showed the switching to sustain itself: two switches a second at each site, 50 s after the last sequencer or store fault, and saves that took 5 to 20 s to be stored.
To reproduce it, both sequencers of a `firm` cluster shared one core with busy loops, and the store was paused for 2.5 s. Two or three clusters ran at once and overloaded the machine too, so only rows within a group compare.

| Busy loops | Build | Switches | Warm p50, p99, ms |
|---|---|---|---|
| 4 | unchanged | 1,035 | 3,562, 8,132 |
| 4 | stay longer after each fail-over, up to 8 s | 126 | 9,385, 22,533; two changes took over 30 s |
| 2 | unchanged | 850 | 4,797, 9,712 |
| 2 | stay longer | 186 | 10,381, 21,082 |
| 2 | avoid a sequencer that is abandoned repeatedly | 166 | 1,490, 12,361 |
| 1 | unchanged; avoid | 317; 137 | 382, 6,584; 373, 6,589 |
| 3 | unchanged; avoid | 682; 238 | 3,747, 9,109; 2,950, 6,708 |

Staying was the first guess, and is harmful: the switching at least shed some load to the bucket. Avoiding does that on purpose, and was kept. It cuts the switches and the median,
but shows no consistent gain at p99.

## Result

[Scale](../docs/scale.md) has the figures, from 8-core machines that also ran each site's worker and link, with the store in memory and the workload unchanged.
None of those runs happened to draw a very large, very popular file. Stages of small saves, the range over three runs, in ms:

| Stage | p50 | p99 |
|---|---|---|
| accepted to sent | 2 | 13 to 23 |
| received to intent durable | 59 to 62 | 133 to 258 |
| intent durable to stored | 44 to 48 | 90 to 179 |
| stored to outcome durable | 65 to 67 | 108 to 163 |
| reading the file | 8 | 119 to 195 |

In the run that missed 500 ms, a store request was the largest stage of 187 of the 204 slow probes. In the first run after the machines started, the stand-in store nearly stood still for
3.5 s during the set-up, which saves at twice the peak rate. One gateway took that for an outage and failed four uncached reads, as P5 requires, and so the run failed.
