# Leaving an overloaded relay

## Problem

A site uses one relay, chosen by hash, and left it only if it failed. [With sixty offices](sixty-offices.md#enterprise-at-full-sizes), saves took over 30 s through one relay while others were idle (enterprise-1).
`BenchmarkOverloadedRelay` reproduces that on one machine: 12 sites read 2 MB/s through the one of three relays whose link carries 1 MB/s.

The difficulty is that a site's transfers are just as late when its own link is saturated or the store is slow, and then a move gains nothing.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Relays report their load, and sites go to the least loaded | A relay does not know its capacity. One that is slow carries few bytes, and would attract sites |
| Compare the round trips to the relays | A sender keeps only 12 ms in a bottleneck's queue, so an overloaded relay can answer a ping promptly |
| Send each request to the relay with the shortest queue | On a saturated link, all sessions would compete, and a small save would no longer overtake a bulk copy. Announced packs also name one relay |
| Repeat a late request at another relay, and move if that wins | On a saturated link it wins too, since it leaves the end of a queue |
| Try another relay, and compare the site's throughput | Chosen. It needs nothing new from the relays |

## The rule

A transfer is late after 2 s. After 1 to 4 periods of 2 s with late transfers, drawn at random, the site moves to a random other relay for 4 s.
It stays if no transfer is late any more or its throughput has grown by half, and otherwise returns.

- **Not all at once.** The first sites to leave end the lateness of the others. In the fluid model of the tests, 30 sites offer 1.5 times a relay's rate: 10 to 13 stay, no transfer is older than 3 s, and none moves in the next 10 minutes.
- **No oscillation.** A site stays only where it has gained. Each failed trial makes the random delay four times as long, up to 5 minutes. That ends once its throughput halves, or after a minute without a late transfer.
- **Transfers follow** unless half of their bytes have arrived. So a needless trial wastes under half of a pack in each direction, and a move at most doubles a transfer's time.

Sequencers take no part, since they carry content only while no relay works.

## Result

Three runs each, at once on 8 saturated cores:

| Build | Median read | Slowest | Slowest of the second half minute |
|---|---|---|---|
| Without trials | 45 to 46 s | 74 to 78 s | 74 to 78 s |
| With them | 25 ms | 8 to 11 s | 43 to 47 ms |

It has not run on separate machines, or with a relay that is short of processors.

## What failed

The first version kept a put once half of it had been *sent*. The socket buffers took whole packs at once, so two of four stayed behind a link of 1 Mbit/s for over a minute. Now the relay must have acknowledged that half.
