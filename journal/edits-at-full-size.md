# Edits at full size

The question for separate machines: where does the time of save-to-open go when the firm's saves are edits, with 14 offices and 55 million files?
One machine cannot answer it. Fourteen indexes take 150 GB, and the offices read 0.5 GB/s.

```sh
scripts/measure-hosts.sh hosts.txt --profile wan --sites 14 --files 55000000 --sitefs RELEASE/sitefs --gateway-config "$LOG" --sequencer-config "$LOG" \
  -- --edits --full-sizes --duration 120s --min-poll-interval 3ms --probe-log probes.jsonl
```

`$LOG` is `log = {level = "debug", format = "json"}`, and `up` was started on each machine directly. There were 22 virtual machines of 8 cores: 14 sites with their links and clients, 4 relays, 2 sequencers, one store node in memory, and the load.
Their network was tunnelled on their own cores, and their speeds differ. The limit of a probe is half of each office's round trip to the store, one store write, the changed bytes over the slower link once, and the whole read on the LAN at 110 MiB/s.
The stages come from the traces, each within one machine's clock, and count commits, so their percentiles do not add up. The machines' shares are from `/proc/stat` and `/proc/net/dev`, once a second.

## The baseline: release 5c889882

One run, with no violation: 24,762 probes of 12,127 saves, 2,100 sessions, a mean of 692 KiB of which 183 were new, and reads of 460 MiB/s.

| Phase, ms | Half done | 90% | 99% | Last | The limit, typical |
|---|---|---|---|---|---|
| The save, until its acknowledgement | 16 | 69 | 243 | 2,439 | Not counted |
| **From there until another office has read it** | **239** | **413** | **1,127** | **4,653** | **115** |
| The limit of each of those probes | 115 | 196 | 262 | 1,831 | |
| 1. Until the other office shows the version | 229 | 374 | 1,014 | 3,203 | |
| 1a. The gateway stores packs, checks reused chunks and sends the put | 6 | 52 | **869** | 2,780 | 0 |
| 1b. The sequencer stores the intent | 39 | 93 | 155 | 373 | 0: only the entry decides |
| 1c. The sequencer stores the entry | 38 | 82 | 134 | 232 | One store write, 30 |
| 1d. It stores the outcome, which an early outcome does not wait for | 58 | 101 | 147 | 276 | 0 |
| 1e. A gateway applies a delivered batch | 3 | 53 | 117 | 285 | 0 |
| 2. The client reads the file | 7 | 39 | 249 | 2,418 | The LAN's time |

| Share of each machine over the run, lowest to highest | Computing | In the kernel, which includes sending | Waiting for the disk | Idle | Withheld by the host | Sent, Mbit/s |
|---|---|---|---|---|---|---|
| Sites | 7 to 15% | 7 to 16% | up to 2% | 14 to 83% | 3 to 64% | 11 to 33 |
| Relays | 2 to 6% | 4 to 11% | 0 | 77 to 94% | 1 to 7% | 87 to 330 |
| Sequencers | 2 to 10% | 5 to 16% | 0 | 65 to 92% | 1 to 9% | 3 to 268 |
| Store | 8% | 14% | 0 | 71% | 7% | **614** |

- **Up to the 90%, a save waits.** Those probes took 234 ms on average, against a limit of 113; 223 ms passed until the version showed. No machine was busy, and the fullest link was at 16%. The excess is a second store write in series, the read of a difference's base (1.3 entry reads for each save), and the store's tail.
- **The last ones had more work, which was needless.** Of the slowest 1% (248), 247 were over 1 MiB and 229 were already cached at the reader. They took 1.78 s against a limit of 0.35 s, and 1.49 s of that passed before the version showed.
  The cause is stage 1a: the reused chunks are read back before the commit. That is 4.1 pack reads for each save, and five times the store's traffic with new content (117 Mbit/s). The long tail, from 90% to the last, is 4.2 s.
- A run of new content on the same cluster, for 90 s, had 235, 360, **654** and 6,248 ms in the second row, and a limit of 116, 196, 292 and 3,811. So edits move a third of the bytes and take 1.7 times as long at p99.
- Listings had a p99 of 33 ms with edits, and 43 ms with new content.

Generating the namespace took 127 s on 8 cores, where it had taken 35 to 53 minutes. All 14 sites were ready 5 minutes later. Both runs together took 39 core-hours.

## After the late check: b82427eb

The same command on a new cluster, with no violation: 24,585 probes of 12,051 saves. **Its p99 was no better, and this cluster was slower:** the host withheld 32% of the store machine's time, against 7% in the baseline.

| Phase, ms | Half done | 90% | 99% | Last | The limit, typical |
|---|---|---|---|---|---|
| The save, until its acknowledgement | 17 | 83 | 229 | 4,077 | Not counted |
| **From there until another office has read it** | **294** | **490** | **1,267** | **4,818** | **107** |
| The limit of each of those probes | 107 | 179 | 256 | 2,606 | |
| 1. Until the other office shows the version | 271 | 437 | 1,228 | 3,442 | |
| 1a. The gateway stores packs and sends the put | 6 | 29 | **122** | 2,881 | 0 |
| 1b. The sequencer stores the intent | 73 | 180 | **808** | 1,532 | 0 |
| 1c. The sequencer stores the entry | 53 | 115 | 302 | 1,005 | 30 |
| 1d. It stores the outcome | 74 | 134 | 222 | 1,071 | 0 |
| 1e. A gateway applies a delivered batch | 3 | 66 | 159 | 1,092 | 0 |
| 2. The client reads the file | 16 | 53 | 238 | 2,340 | The LAN's time |

| Share of each machine over the run, lowest to highest | Computing | In the kernel, which includes sending | Waiting for the disk | Idle | Withheld by the host | Sent, Mbit/s |
|---|---|---|---|---|---|---|
| Sites | 5 to 16% | 6 to 13% | 1% | 18 to 84% | 1 to 60% | 10 to 43 |
| Relays | 3 to 5% | 6 to 11% | 0 | 59 to 91% | 0 to 28% | 202 to 291 |
| Sequencers | 3 to 8% | 8 to 15% | 0 | 58 to 80% | 9 to 19% | 22 to 249 |
| Store | 6% | 13% | 0 | 50% | **32%** | 297 |

- Stage 1a fell from 869 to 122 ms at p99, and the store sent half as much. Up to the 90%, a probe took 286 ms against a limit of 108, and still mostly waited for two store writes.
- **The last ones now waited for the store.** Only 63 of the slowest 246 were over 1 MiB, and stage 1b holds their time. The feed's appends are serial, so one stalled write delays every save.
- New content had 283, 472, 1,047 and 14,013 ms, with 42% withheld from the store. That is worse than the baseline's run, and was not repeated side by side.
- A relay's resident memory rose from at most 149 MiB to 701 MiB with edits, and from 288 to 1,051 MiB with new content, which is near Go's soft limit. It keeps 128 MiB of bases, and the collector doubles that; the rest was not profiled.

To separate the code from the machines, both versions then took turns on that cluster, with an empty namespace and 50 s of edits: about 10,000 probes each.

| In order, ms | p50 | p99 | Maximum | The limit's p99 | p99 up to 1 MiB | p99 over 1 MiB | Listing p99 | Withheld from the store |
|---|---|---|---|---|---|---|---|---|
| 5c889882 | 296 | 1,192 | 1,954 | 256 | 877 | 1,632 | 29 | 43% |
| b82427eb | 254 | **688** | 4,435 | 261 | 571 | 1,157 | 19 | 35% |
| 5c889882 | 252 | 1,098 | 3,979 | 265 | 530 | 2,024 | 37 | 11% |
| b82427eb | 261 | **1,031** | 4,073 | 257 | 921 | 1,659 | 17 | 43% |
| 5c889882 | 243 | 1,085 | 4,055 | 259 | 513 | 2,107 | 20 | 5% |
| b82427eb | 256 | **661** | 1,467 | 275 | 545 | 962 | 37 | 5% |

The first run of 5c889882 failed on its [corrupt delta](bugs/delta-of-group.md); the others had no violation. With a healthy store machine, p99 fell from 1,085 to 661 ms, which is 2.4 times the limit's; the target is twice.
Small saves alone take 545 ms, so the next gain must come from them: the intent's write before the entry's, and new files that are not pushed. All runs together took 113 core-hours.
