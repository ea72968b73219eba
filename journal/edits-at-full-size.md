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
