# Against release f44568d

[Performance](../docs/performance.md) has the methods and the current figures. These are the figures of f44568d in the same tables, and the differences.

## Between offices, on lossy links

| Case | All saves | Small, warm | Small, cold | Large | Target |
|---|---|---|---|---|---|
| f44568d, on 8 cores; 105, 20 and 19 probes timed out | over 30,000, 23,468, 21,244 | over 30,000, 20,760, 19,275 | over 30,000, 21,880, 19,466 | over 30,000 | |

## Three offices, against the peers

| | Cores | Start of save to open, warm, p99, ms | KiB sent per save | Of 36 collisions, those that lost an edit | Of 36 stale editors |
|---|---|---|---|---|---|
| f44568d | 8 | 206 (202-209) | 65 | 0 | 0 |

At this light load sitefs makes 7.9 store requests per save, 3.0 of them puts, as f44568d does; tuned rclone makes 5.6 and 2.0.

This is `bench --suites rewrite`. The sitefs column is from three rounds on 8 cores and tmpfs, alternating with f44568d, which took 0.51 s, 0.83 s and 1.18 MiB.

## Fourteen offices

`firm` alternated with f44568d. The other cases ran once, two at a time. A kill comes 5 s into a 12 s run, and the killed gateway had a load of its own, outside the measured projects.

| Case | Warm | Cold | Target |
|---|---|---|---|
| `firm` with f44568d | 383, 345, 368 | 485, 494, 469 | |

In `firm`, a save is acknowledged within 20 to 21 ms at p99 (target: 25, met; f44568d: 17 to 18). It takes 1.44, 1.52 and 1.43 puts, and 1.43 in `firm-slow`
(target: 1.5, **missed** in one run; f44568d: 1.39 to 1.42). All sites together receive 149 to 177 KiB per save. A backlog is measured [on lossy links](../docs/performance.md#during-bulk-traffic).

## Large transfers at 250 ms

| `scale-cache`, three alternating runs on 8 cores and tmpfs | sitefs | f44568d |
|---|---|---|
| Cold sequential read of 512 MiB, share of the link, % | 96.6, 96.6, 96.8 | 93.4, 92.2, 93.4 |
| A file's first cold 4 KiB read, ms | 596, 591, 589 | 585, 583, 581 |
| The median of later ones, ms | 287, 289, 288 | 286, 288, 286 |

f44568d, run alternately, took 0.2 to 0.3 s longer in every cell.

## In the office

`bin/sitefs-testbed bench --peers samba --baseline f44568d/bin/sitefs --suites local --remote-dir /dev/shm --local-tree "$(go env GOROOT)/src/crypto"`

| Operation | sitefs | f44568d |
|---|---|---|
| Stat, 1 client, p50, ms | 0.27 (0.25-0.27) | 0.26 (0.25-0.27) |
| Stat, 32 clients, p50, ms | 0.69 (0.69-0.72) | 0.69 (0.65-0.69) |
| The same, CPU, µs | 137 (135-143) | 131 (126-133) |
| Open and read 64 KiB, 1 client, p50, ms | 1.07 (1.00-1.10) | 1.00 (0.97-1.05) |
| The same, 32 clients, p50, ms | 2.50 (2.45-2.56) | 2.39 (2.36-2.40) |
| The same, CPU, µs | 549 (545-561) | 506 (504-514) |
| Save 64 KiB, 1 client, p50, ms | 3.94 (3.85-4.05) | 3.45 (3.34-3.54) |
| Save 64 KiB, 32 clients, p50, ms | 9.3 (9.2-9.7) | 9.6 (9.6-10.1) |
| The same, saves/s | 3,122 (2,992-3,128) | 2,989 (2,943-3,000) |
| The same, CPU, µs | 3,873 (3,809-4,025) | 2,716 (2,674-2,717) |
| List 5,000 entries, p50, ms | 8.0 (7.9-8.7) | 13.4 (12.9-15.5) |
| Create among 20,000, p50, ms | 1.17 (1.11-1.37) | 1.05 (0.96-1.07) |
| smbclient get 256 MiB, signed, MiB/s | 898 (821-898) | 823 (810-850) |
| smbclient put 256 MiB, signed, MiB/s | 788 (742-803) | 793 (731-800) |
| The same, CPU, ms per MiB | 14.6 (14.3-15.1) | 6.8 (6.5-7.0) |
| smbclient get 256 MiB, encrypted, MiB/s | 1,255 (1,243-1,326) | 1,243 (1,024-1,438) |
| smbclient put 256 MiB, encrypted, MiB/s | 901 (886-934) | 808 (703-938) |
| Copy in 1,168 files, s | 2.32 (2.22-2.42) | 2.24 (1.94-2.35) |
| Copy them out, s | 2.43 (1.64-2.61) | 1.17 (1.17-1.20) |
| Delete them, s | 0.87 (0.82-1.04) | 0.93 (0.79-1.03) |
| Idle just after the start, % of a core | 7 (7-9) | 2 (1-2) |

The target of no loss against f44568d is **missed**: one client's save takes 14% longer, a create 11%, a read 5 to 7% and copying out twice as long, and uploads take more CPU time.

The lead of the transfers over Samba comes from negotiating HMAC-SHA256 and 1 MiB requests; Samba configured alike (`samba-tuned`) was level with f44568d. [Pairs](../docs/pairs.md) has the cost of a second member.

At f44568d, a gateway saturates at about 4,100 saves/s of 64 KiB, with 128 clients. A 500 Mbit/s link carries 950 of those. A sequencer saturates at about 10,700, measured on 8 cores
with a store that discards them (`BenchmarkSequencerSaturation`).

## The release of format version 3 against that of version 2

| Measure | Format version 3 | Format version 2 |
|---|---|---|
| Save-to-open with 0.1% loss, all saves, p99, ms | 562, 636, 642 | 622, 644, 643 |
| The same, small and warm | 470, 480, 490 | 503, 486, 500 |
| The same, small and cold | 694, 637, 607 | 571, 491, 578 |
| Acknowledgement of a small save, p99, ms (target: 25) | 22.4, 24.9, 29.7 | 24.5, 23.4, 24.6 |
| In the office: save 64 KiB, 1 client, p50, ms | 5.05, 5.66, 5.52 | 4.32, 5.08, 4.26 |
| The same, 32 clients, saves/s | 2,198, 1,569, 1,692 | 2,290, 2,241, 2,753 |
| Open and read 64 KiB, 1 client, p50, ms | 1.10, 1.23, 1.02 | 1.16, 1.16, 1.17 |
| The same, 32 clients, reads/s | 8,756, 6,928, 8,289 | 9,160, 8,681, 10,245 |

## Write sessions against 9e351ba

[The manual](../docs/performance.md#the-current-version) has the runs of e9ed126d. An earlier comparison, of 5955b98f, gave 614, 626 and 711 ms for save-to-open p99,
and 1,715, 2,308 and 2,085 saves a second against 2,132, 2,261 and 2,005. All twelve loads passed their check.
The cost in the office was not profiled. [The log of answered writes](recoverable-writes.md) and one more load record for each save are the suspects.

## Figures that the manual no longer has

The manual's current tables are of c9da90b1, and of f7c59035 for cold reads and bytes. Before early outcomes, chunk reuse and reference lists they were as follows.

| Measure | Current | Format version 3 |
|---|---|---|
| Save-to-open with 0.1% loss, all saves, p50, ms | 285, 288, 289 | 277, 291, 297 |
| The same, p99 | 631, 584, 635 | 647, 728, 636 |
| The same, maximum | 6,708, 2,941, 1,121 | 1,566, 5,031, 1,690 |
| Small and warm, p99 | 473, 469, 493 | 461, 464, 484 |
| Small and cold, p99 | 553, 510, 559 | 610, 595, 665 |
| Acknowledgement of a small save, p99, ms | 23.0, 22.4, 25.4 | 28.2, 23.7, 29.1 |
| In the office: save 64 KiB, 1 client, p50, ms | 5.18, 5.54, 5.38 | 4.39, 5.22, 4.82 |
| The same, 32 clients, saves/s | 2,124, 2,005, 2,085 | 2,307, 2,294, 2,452 |
| Open and read 64 KiB, 1 client, p50, ms | 1.03, 1.04, 1.11 | 1.14, 1.17, 1.05 |
| The same, 32 clients, reads/s | 8,320, 8,695, 8,544 | 9,781, 8,697, 9,440 |

The 300 references then took 3.12, 2.83 and 2.78 s, and the tree 6.90, 5.73 and 5.86 s with a warm pass of 4.10, 4.13 and 3.59.

The office's loss against 9e351ba remains after one sync replaced two: a save of one client is as fast, but with 32 clients a save costs 5.2 to 5.5 ms of processor time against 4.6 to 4.7. Samba's costs 2.1 to 2.3. So the processor is the limit, not the disk.

The next table is of the release of format version 2. [The firm at once](sixty-offices.md#the-firm-at-once) replaces it.

### Fourteen offices on separate machines

```sh
sitefs-testbed load --cluster cluster.json --duration 140s --max-reading 64 --min-poll-interval 3ms
```

Each gateway had a 6-core virtual machine with its state on tmpfs, which also ran its `load-worker`. Round trips were 20, 30, 40, 70, 100, 150 and 250 ms, with two sites each, 0.1% loss and CUBIC.
Three 8-core store nodes kept their data in memory. There were two 6-core sequencers and seven 4-core relays. Each of three runs has about 28,500 samples.

| Save-to-open | p99, ms | Target |
|---|---|---|
| All saves; the floor is 283 to 299 | 835, 971, 843 | 1,500: met |
| Small, warm | 619, 623, 609 | 800: met |
| Small, cold | 741, 751, 711 | 1,100: met |
| Large | 1,507, 2,715, 1,540 | 4,000: met |

A small save is acknowledged in 31, 33 and 46 ms at p99 (target: 25, **missed**). A save takes 3.6 to 3.7 store requests, 1.92 to 1.98 of them puts.
