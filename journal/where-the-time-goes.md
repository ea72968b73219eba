# Where the time goes

The main job is a save in one office, until another office has read the whole file. This is one run of release df049876 at full size: 14 offices, 55 million files, 2,100 sessions, 101 saves/s with a mean of 692 KiB, and reads of 597 MiB/s, for 120 s on `wan` links.
The question for separate machines was where that time goes, since fourteen indexes of 11 GB do not fit on one. No speed work has followed from it.

```sh
scripts/measure-hosts.sh hosts.txt --profile wan --sites 14 --files 55000000 --gateway-config "$LOG" --sequencer-config "$LOG" -- --duration 120s --min-poll-interval 3ms --probe-log probes.jsonl
```

`$LOG` is `log = {level = "debug", format = "json"}`, and `up` was started on each machine directly. There were 22 virtual machines: 14 sites with their links and clients, 4 relays and 2 sequencers at 4 cores each, and one store node in memory and the load at 8.
**The hosts withheld 3 to 47% of each machine's processor time,** and the network between them was tunnelled on their own cores. So this run is slower than [the earlier one](sixty-offices.md#the-firm-at-once) on 8-core machines, whose p99 was 700 ms. It had no violation.

## The table

There were 24,737 probes of 12,117 saves. The stages come from the traces, each within one machine's clock, and count commits, so their percentiles do not add up.

| Phase, ms | Half done | 90% | 99% | Last | The limit, typical |
|---|---|---|---|---|---|
| The save, until its acknowledgement | 25 | 116 | 390 | 4,793 | Not counted |
| **From there until another office has read it** | **361** | **605** | **1,713** | **26,065** | **116** |
| The limit of each of those probes | 116 | 198 | 303 | 2,252 | |
| 1. Until the other office shows the version | 333 | 521 | 1,097 | 23,389 | |
| 1a. The gateway plans the put and sends it | 8 | 60 | 413 | 6,510 | 0 |
| 1b. The sequencer stores the intent | 97 | 194 | 498 | 2,072 | 0: only the entry decides |
| 1c. The sequencer stores the entry | 64 | 129 | 239 | 480 | One store write, 30 |
| 1d. It stores the outcome, which an early outcome does not wait for | 88 | 155 | 249 | 455 | 0 |
| 1e. A gateway applies a delivered batch | 5 | 80 | 185 | 466 | 0 |
| 2. The client reads the file | 20 | 88 | 701 | 10,411 | 0, after a push |

The limit is half of each office's round trip to the store, one store write, and the bytes over the slower link once. The typical probe took 3.1 times its limit, and the 99th percentile 5.7 times the limits'. The long tail, from 90% to the last, is 25 s.

| Share of each machine over the run, lowest to highest | Computing | In the kernel, which includes sending | Waiting for the disk | Idle | Withheld by the host | Sent, Mbit/s |
|---|---|---|---|---|---|---|
| Sites | 12 to 40% | 16 to 30% | 1% | 15 to 59% | 3 to 37% | 40 to 123 |
| Relays | 6 to 15% | 15 to 35% | 0 | 26 to 72% | 3 to 35% | 253 to 1,061 |
| Sequencers | 5 to 16% | 12 to 30% | 0 | 32 to 71% | 12 to 22% | 9 to 447 |
| Store | 6% | 16% | 0 | 32% | 47% | 148 |

These are from `/proc/stat` and `/proc/net/dev`, once a second. A gateway used 0.5 to 1.3 cores, its disk was busy for 7 to 26% of the time, and the busiest link was 39% full.

## What it shows

- **Up to the 90%, a save mostly waits.** Those probes took 354 ms on average: 326 until the version showed, and 28 to read. Their limit was 122. About 160 ms are two store writes in series, the intent and the entry, where the limit has one of 30 ms. Planning, applying and reading add about 35 ms.
  The entry's write took twice the store's own latency, on a store machine that lost 47% of its time; that this is the cause is inferred.
- **The last ones had more work.** Of the slowest 1% (248), 241 were over 1 MiB and 78 over 16 MiB. They took 2.0 s to show and 1.4 s to read on average, against a limit of 0.39 s. A third went to one office, site11, whose p99 was 5.3 s against 0.9 to 2.5 s elsewhere; why was not traced. No fault was injected.
- **So the next steps would be** to store the intent beside the entry, which changes how the machines coordinate, and to spread large files over the relays, of which the busiest sent four times as much as the least busy.

## At twice the load

A second run on the same cluster made 200 saves/s and read 1,481 MiB/s, for 30 s. **It failed:** five saves of 19 to 77 MB took over 30 s to appear at site06 or site07, and one file got a needless copy, which was not traced. No byte was wrong.
Save-to-open was 478 ms at the median, 1,126 at 90%, 9,284 at 99% and 35,004 at most; small files had a p99 of 1,738. The busiest relay sent 1,648 Mbit/s, and the sites were 8 to 33% idle. This release lacks [the fix for overloaded relays](overloaded-relays.md).

Both runs took 55 core-hours. Generating the namespace took 53 minutes.
