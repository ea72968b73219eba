# No request waits on a dead path

## Problem

In f44568d, a send to the sequencer had no deadline. When a firewall forgot the idle connections, saves waited 146 s for the kernel.
A silent first name server cost each new connection 5 s, which failed uncached reads. [The manual](../docs/transport.md#failures) lists today's timeouts.

## All flows dropped

A firewall that restarts drops a site's UDP flow and its connections at once. Each path had its own detection, yet small saves in the next 10 s had a p99 of 2.5 to 5 s.
At 250 ms, the timeouts added up like this (calculated):

| Time | Event |
|---|---|
| 0.5 s | UDP fails, and its shards move to the dead connections. The gateway abandons both sequencers and starts its commits again through the bucket, on dead connections too |
| 0.8 s | A new UDP port works, and has nothing to send |
| 1.3 s | The connections time out and release the shards |
| 2.5 s | The commits have returned to a sequencer, at two more round trips |

Now a UDP flow that starts to work takes over everything in flight, and a gateway stays with a silent sequencer for 2 s if no other answers. Together they gave 1.0 to 1.6 s; we did not time them apart.
The price is 1.5 s more before bucket-only mode when every sequencer really is silent. One that closes its connections is still left at once.

## A proxy hides the state of its own connections

The gateway's socket ends in the office. The proxy acknowledges everything, so neither `TCP_INFO` nor `TCP_USER_TIMEOUT` says anything about the link.

**Sessions.** `wan` with three sites on 8 cores, 30 s, save-to-open p99 in ms. Relays began to push packs between the first row and the second, so not all of the gain is this change's.

| Through a proxy | All | Large saves of the 250 ms site |
|---|---|---|
| 32 connections, filled as far as the local socket allows | 7,280 | 11,760 |
| **96 connections, each with at most 96 KiB in flight** | 1,265, 1,368, 1,398 | 2,539, 1,893, 2,166 |
| Bucket only, without a proxy | 5,925, 6,551 | 10,141, 9,286 |

More connections made [the direct pool](transport.md#the-pool) slower. Here they help, because the proxy sends with CUBIC.

**Store requests.** An upload may be silent while buffers drain, and a listing while the store works. On a connection that was dead beyond the proxy, they waited up to 67 and 33 s.

| Option | Bucket only, 8.6 MiB of saves after all flows were dropped |
|---|---|
| None | Over 30 s |
| Cancel the uploads when a small request stalls | Not built. A hedged request ends before it stalls, and a slow store would cancel good uploads |
| `Expect: 100-continue` as proof of life | Over 30 s in 5 of 24 runs. The attempt was void: Go's client did not wait for the answer. It would not cover listings either |
| **A new connection for each such request** | 12 to 28 s in 16 of 16 runs. It costs two round trips |

An upload that is cut off midway beyond a proxy, with no relay in use, still waits for up to 67 s.
