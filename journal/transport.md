# A transport for lossy links

## Problem

The 0.4 s of f44568d came from a proxy without packets. With the kernel's CUBIC, full file sizes and 0.1% loss, its p99 was over 30 s:
each loss shrinks a window that takes many round trips to grow back, and most saves end during slow start.
The store's sockets cannot be tuned, so both candidates end at a relay beside the bucket.

Every figure here is one run. Those not marked idle are from a heavily loaded machine.

## Candidates

`wan`, five sites, 40 s, commit 6dab71a, two or three cases at once on an otherwise idle 32-core machine. Save-to-open p99 in ms.

| Design | All | Small, warm | Small, cold | Large |
|---|---|---|---|---|
| Small parallel S3 requests, no relay | 6,517 | | | |
| A pool of TLS connections, without a pacer | 3,431 | 3,036 | 2,777 | 5,624 |
| Paced UDP with Reed-Solomon repair | 1,408 | 551 | 652 | 5,106 |
| The same at 1% loss | 1,320 | 560 | 605 | 2,516 |

UDP is the default, and the pool is its fallback. Both carry the same shards, so a message can change paths in flight.

## The pool

The transport alone, at 250 ms and 0.1% loss. p99 above the floor in ms, for all messages and for small ones.

| Pacer | Connections | All | Small |
|---|---|---|---|
| None | 8, 16, 32, 64 | 715, 762, 763, 1,030 | 499, 550, 680, 969 |
| Fixed at 460 Mbit/s | 16, 32 | 345, 396 | 335, 334 |
| Adaptive | 16, 32 | 459, 886 | 338, 752 |
| Adaptive, at most 16 ms unsent per connection (chosen) | 12 | 353 | 308 |

We guessed that more connections would hide loss. They made it slower, and one pacer for all of them gained the most.

## What failed

- **Believing one rate sample.** A pause of the host or the link looked like a slow link, and the rate collapsed. Pauses are now detected, and one sample lowers the rate by at most 12%.
- **Lowering the peak rate at every probe.** The share of a queue is a fraction of the peak, so behind other traffic each lowered the other. Beside two CUBIC uploads
  (`BenchmarkTransport/udp-beside-cubic`, two runs) the rate sank to about 7 MB/s, below the 10 offered, and the run did not finish. The peak now decays only while bursts find the queue empty: 12 to 29 MB/s, and a p99 of 119 ms above the floor for small files.
- **Ageing by deadline** failed on slow links. Messages are now ranked by the logarithm of their work, and the oldest gets a sixteenth of the link.
- **Frequent probes.** The saving site sent 1.36 bytes per byte saved. The probe interval now grows fourfold each time, and three later runs sent 1.15 to 1.24.
- **Unlimited repeats of slow store requests.** In both runs on separate machines the stand-in store lost its quorum during the set-up, and 138 and 1 reads failed. Repeats now have a budget, so that they cannot add much to an overload; the effect is not measured.

## Pack announcements

A site that fetches each pack when it is stored overlaps its download with the upload. With 14 sites on separate machines,
that took large saves from 4,300 to 2,461 ms at p99, and all saves from 1,462 to 1,313 ms. [Pushes by the relays](cut-through.md) replaced it.

## Processor time

`BenchmarkProcessorTime`, both ends together, three runs each: 18.2 to 19.2 ms per MiB on UDP, a third of it in `sendmmsg`, and 8.5 to 10.0 ms with segmentation offload.
TCP takes 4.4 to 7.1 ms. The link emulator splits and merges the same runs of datagrams, since its system call per packet took a whole core for five sites.
