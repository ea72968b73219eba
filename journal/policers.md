# Policers and shallow queues

## Problem

The UDP sender took delay as the sign of congestion. Loss over 5% lowered its rate, but the next sample saw an empty queue and raised it again.
A policer never delays, and a 5 ms queue is shorter than the 12 ms that the sender wants to keep. So a backlog lost a fifth of all packets on the link, and TCP starved.
Reacting to all loss is no answer, because that is why [the transport](transport.md) exists.

## Design

| Part | File | Job |
|---|---|---|
| Detector | `loss_detector.go` | Finds episodes in which runs of losses are more frequent than the link's baseline. It counts runs, so a burst of 30 is one event |
| Episode | `loss_episode.go` | Measures the delivery rate from loss to loss, when a token bucket is empty |
| Suspicion | `suspected_limit.go` | Confirms a limit by a second episode at the same rate, and drops it once the link delivers more. Until then nothing changes |
| Ceiling | `ceiling.go` | Stays at 85% of that rate, or 50% beside other traffic, and ramps up in the time that CUBIC needs to recover |

Only the sender changes. Gateways and sequencers of 5c889882 each ran a checked load with the new programs, behind a policer.

| Published design | Compared |
|---|---|
| BBR version 1 (`tcp_bbr.c`): two intervals with over 20% loss and rates within 1/8 mean a policer, for 48 round trips | The same test of consistency. 20% is too high for a call, so the threshold follows the baseline |
| BBR version 3, constants as other implementations quote them: 2% loss, a backoff to 70%, 15% of headroom | The same headroom. A fixed 2% would take 1% loss in bursts for congestion |
| RFC 8085 (from memory): within a factor of ten of TCP | Met in all runs of one session, against a factor of 35 to 180 before. Not met by eight sessions on 10 Mbit/s |

## Results

`BenchmarkLinkSharing`: 100 Mbit/s, 40 ms, 20 s, on three cores of a saturated machine. CUBIC alone gets 61 Mbit/s behind the queue and 88 behind the policer.
[The manual](../docs/performance.md#use-of-a-link) has the figures after the change. Before it, one run each:

| | 5 ms queue | Policer, 50 ms burst | Policer, 5 ms burst |
|---|---|---|---|
| A call's loss, % | 16 to 18 | 21 to 25 | 10 to 19 |
| CUBIC beside a backlog, Mbit/s | 0.4, 0.5 | 0.5, 0.9 | 0.6, 2.2 of 25 |
| A backlog alone, Mbit/s | 80 (now 64 to 79) | 84 (now 70 to 81) | 78 (72 with an earlier ceiling) |
| p99 above the floor at 250 ms, ms | 281 | 819 | 568 |

Links with a 50 ms queue are unchanged. Runs alternated, and preceded the bound on one episode, which acts only under a ceiling.

| | Before | After |
|---|---|---|
| Mbit/s of 500, 0.1% loss | 448, 450, 450 | 449, 451, 451 |
| 1% loss | 428, 428, 427 | 428, 429, 423 |
| 1% in bursts | 425, 254, 420 | 424, 423, 416 |
| Mbit/s of a job site's 10 | 8.5, 8.4, 8.3 | 8.4, 8.5, 8.4 |
| Save-to-open p99 in ms, 0.1% loss | 724, 639, 461 | 476, 526, 596 |
| 1% loss | 769, 539, 582 | 562, 560, 594 |
| 1% in bursts | 908, 762, 756 | 716, 793, 707 |
| With `--policer` | 808, 1,303, 880 | 652, 749, 666 |

Save-to-open is of three `wan` sites for 70 s, with about 3,000 samples, four cases at once on 32 cores. The host withheld processor time in the first runs.

## What failed, and what each part gains

These figures are from `simulation_test.go`, in percent of the link unless marked.

- **Keeping a decrease for 15 s** left a call 3 to 5% loss and TCP under 2 Mbit/s, on real links.
- **CUBIC's concave curve** left TCP 16 of 92. Near the limit TCP's bursts take the losses and a paced sender sees none, so it must wait well below the limit and cross it quickly.
- **Counting lost packets.** A fast sender loses the tail of each batch. That raised the baseline to 50%, and nothing was detected any more.
- **Learning the baseline at any rate.** A sender 3% over the limit learned its own loss. A baseline over 0.8% now needs a lower rate or a deep queue as proof.
- **A trial ceiling at the first episode,** confirmed if the loss returned. With 40% loss for 100 ms in every 2 s, throughput fell from 85 to 1. Confirming passively keeps 85.
- **Ending the ceiling early,** at 1.5 times its rate or at a quarter of it. Three sessions on 10 Mbit/s then took turns flooding the link: 27 to 32% loss, against 1 to 4% now.
- **Believing one episode,** the same mistake as with rate samples. Pauses of a router before a 5 ms queue gave a p99 of 12 s, and 1.1 s with the bound. A busy host showed this on real links first.
- **One backoff of 85%** is simpler, and gives a backlog 52 Mbit/s beside CUBIC instead of 40. But on real links CUBIC missed its 30% in 4 of 10 runs, against 2.
  The commit "Back off equally whether or not the link is shared" has it.

| Without | Effect |
|---|---|
| The ceiling | A call loses 4 to 17%, and TCP gets 2 |
| The lower threshold during the ramp | TCP behind a policer gets 27 instead of 39 |
| Ending a ceiling whose backoff did not halve the loss | 19 instead of 50 at 15% random loss |

The simulation also found two older faults. Below a few Mbit/s, the ping after each packet ended every burst, so no sample ever raised the rate again.
And the minimum target of 16 KiB exceeded a 50 ms queue at 2 Mbit/s, which cost a call half of its packets.

## What remains

- **TCP's share is near its target, and varies.** The ramp often costs TCP two decreases in one episode, and 20 s hold only two or three episodes.
- **A p99 of 0.15 s is missed in 5 of 9 runs,** counting 262, 132 and 120 ms behind a policer with a 5 ms burst. A burst that overflows a 5 ms buffer costs a round trip of 250 ms. Pauses of the emulator cause such bursts: simulated ones raise the p99 from under 150 ms in most seeds to about 300.
  Behind the larger bucket, the misses are not traced to single episodes. Each run has only 840 samples, and none had idle cores.
- **Slow links.** At 10 Mbit/s a call loses 0.6% beside a backlog, and 1 to 4% with TCP too. Eight sessions cause over 20%: each takes the others' loss as its baseline. One controller for all of a site's sessions would fix that.
- **Heavy random loss** costs more than before: 50 instead of about 70 at 15%.
- **The connection pool has no ceiling,** and was not measured behind a policer.
