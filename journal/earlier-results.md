# Earlier results

Comparisons between releases, and the commits behind the manual's results. [Performance](../docs/performance.md), [scale](../docs/scale.md) and
[testing](../docs/testing.md) have the methods and the current figures, and [the baseline](baseline.md) has those of the first complete version.

## What the fixes after df049876 cost

`TMPDIR=/dev/shm scripts/measure-wan.sh -- --duration 45s`, with new content, in three alternating runs on 32 idle cores:

| Save-to-open with 0.1% loss, ms | 4679f77d | df049876 | Target |
|---|---|---|---|
| All saves, p50 | 215, 224, 229 | 243, 221, 231 | 210, **missed** |
| All saves, p99; the floor's is 272 to 321 | 575, 570, 558 | 582, 540, 499 | 500, **missed** |
| All saves, maximum | 1,673, 2,980, 3,171 | 1,837, 1,356, 1,362 | |
| Small, p99 | 413, 415, 410 | 461, 427, 417 | |
| Small and warm, p99 | 391, 395, 395 | 442, 406, 399 | 360, **missed** |
| Small and cold, p99 | 606, 559, 519 | 594, 540, 588 | |
| Puts for each save | 3.28, 3.28, 3.21 | 3.31, 3.29, 3.12 | |

[The manual's figures for the office](../docs/performance.md#small-saves-in-the-office) are of the same commits. An earlier set of runs, of bc2e4f3b, waited up to 578 s for its host's processors: its p99 of all saves was 694, 1,355 and 603 ms against 490, 537 and 566, and its saves a second 879, 576 and 1,273 against 759, 1,890 and 1,004. At 29824c27 the office made 1,979, 1,735 and 1,915 saves a second against 1,815, 2,012 and 1,976. Those of df049876 against 9e351ba are in that page at df049876. These are of 76a9a940:

| Save-to-open with 0.1% loss, ms | 76a9a940 | df049876 | Target |
|---|---|---|---|
| All saves, p50 | 218, 208, 237 | 245, 209, 240 | 210, **missed** in two |
| All saves, p99; the floor's is 278 to 341 | 582, 617, 568 | 584, 627, 549 | 500, **missed** |
| All saves, maximum | 4,512, 6,293, 1,955 | 1,063, 2,099, 1,897 | |
| Small and warm, p99 | 406, 400, 422 | 426, 366, 405 | 360, **missed** |
| Small and cold, p99 | 467, 553, 594 | 563, 629, 619 | |
| Above each save's own floor, p99 | 297, 316, 320 | 282, 339, 311 | 200, **missed** |
| Acknowledgement of a small save, p99 | 23.8, 22.8, 22.8 | 24.2, 23.1, 22.5 | 20, **missed** |
| Puts for each save | 3.32, 3.44, 3.25 | 3.19, 3.33, 3.34 | |

In the office it made 1,826, 2,048 and 2,040 saves a second against 2,249, 2,169 and 2,079. One client's open and read took 1.31, 1.24 and 1.17 ms against 0.98, 1.12 and 1.09, and Samba's 1.44, 1.32 and 1.47.

## Tested commits

| Result | Commit |
|---|---|
| The simulation in the manual | `81e9f53a` |
| The desktop matrix in the manual, and 42,000 seeds from 1,600,000,001 on, of which 3 failed | `4679f77d` |
| A backup that was taken twice under load restored whole | `3f1a67f` |
| Earlier history checks. The 40 GiB backlog and the 80,000-file tree passed too | `2bf1e41` |
| The current version against 3c69b17 | `bc7138a` |
| In the office, three offices and large transfers, alternating with f44568d | `9a0c25e` |
| Fourteen offices on ideal links, and the `contention` suite | `bf9c795` |
| Three offices against tuned rclone and SeaweedFS, 32 cores | `1cd797e` |
| Simulation of the second release, with and without pairs | `ab49c559` |
| Simulation, seeds 100,000,001 to 101,000,000, of which [nine failed](simulation-of-desktops.md#what-is-still-open) | `41fe884` |
| 76 mutations, all detected; the slowest at seed 3371 | `efb0d73` |
| Simulation with desktops, seeds 1 to 1,000,000, and 55 mutations. Faults were found and fixed with seeds below 175,000 | `41f4e4e` |
| Simulation without desktops, seeds 1 to 1,200,000, all of which passed. Faults were found and fixed with the first million | `713e396` |
| History checks of the second release, and the audit in the manual | `aca80b4` |
| History checker, one machine, 1,000 faults | `713e396` |
| History checker, 13 machines | `a1ca933` |
| Independent audit, 20 machines | `97b2546` |

## The first release against its peers

![Start of a save to open: the first release and its peers](first-release-save-to-open.svg)

`sitefs-testbed bench --rounds 1` on each of three 8-core machines, with the peers in a different order on each, combined by `bench-merge`.

| | Start of save to open, warm, p50, ms | p99, ms | KiB sent per save | Collisions that lost an edit | Stale editors that did |
|---|---|---|---|---|---|
| Physical floor | 137 | 177 | 64 | | |
| **sitefs** | 168 | **223** (222-277) | 65 | 0 of 36 | 0 of 36 |
| SeaweedFS 4.18, tuned | 1,403 | 3,556 (3,497-3,942) | 65 | 36 | 36 |
| rclone 1.73, tuned | 1,226 | 4,517 (2,530-4,793) | 69 | 36 | 36 |
| Syncthing 2.0.15, tuned | 942 | 9,114 (8,102-9,685) | 129 | 0 | 36 |
| SeaweedFS | 1,442 | 4,256 (3,911-4,690) | 66 | 36 | 36 |
| Syncthing | 13,178 | 20,190 (19,460-28,455) | 129 | 0 | 36 |
| rclone | over 30,000 | over 30,000 | 66 | no trial completed | |

SeaweedFS uploads before it acknowledges, so its median from the acknowledgement on, 144 ms, was below the 161 ms of sitefs.

Five-minute `firm` runs of the first release passed with and without a sequencer. They ran on 8 cores, which this load overloads, and had a warm p99 of 882 and 4,192 ms.

## The second release against the first complete version

| Measure | Second release | First complete version |
|---|---|---|
| Three offices, start of save to open, p99, ms, alternating | 207 (205-208) | 209 (204-212) |
| `firm`, warm p99, ms, alternating | 369, 390, 348 | 366, 382, 378 |
| The same, cold | 520, 518, 446 | 486, 452, 471 |
| KiB that all sites receive per save | 134 to 170 | 266 to 312 |
| 100 MiB with 1 MiB inserted, read by smbclient; by go-smb2, s | 0.60; 1.05 | 1.19; 1.41 |
| The same, MiB sent | 1.17 | 1.17 |

## The second release against the first, in the office

`bench --peers samba --suites local --baseline old/sitefs`, three alternating runs.

| Operation | Second release | First release | Samba |
|---|---|---|---|
| Stat, 1 client, p50, ms | 0.27 (0.27-0.32) | 0.38 (0.36-0.38) | 0.44 (0.43-0.53) |
| Stat, 32 clients, p50, ms | 0.73 (0.69-1.14) | 0.85 (0.82-0.92) | 0.94 (0.92-1.33) |
| The same, CPU, µs | 140 (129-192) | 181 (180-198) | 270 (266-345) |
| Open and read 64 KiB, 1 client, p50, ms | 1.06 (1.03-1.23) | 1.21 (1.21-1.54) | 1.34 (1.26-1.70) |
| The same, 32 clients, p50, ms | 2.77 (2.51-3.85) | 3.54 (3.28-7.28) | 2.65 (2.53-3.37) |
| The same, CPU, µs | 536 (505-621) | 637 (621-860) | 773 (753-911) |
| Save 64 KiB, 1 client, p50, ms | 3.91 (3.64-5.56) | 4.12 (3.98-4.15) | 4.01 (4.01-4.28) |
| Save 64 KiB, 32 clients, p50, ms | 10.6 (10.4-30.8) | 24.7 (22.6-27.0) | 8.4 (8.1-20.0) |
| The same, saves/s | 2,770 (952-2,782) | 1,251 (982-1,359) | 3,676 (1,521-3,778) |
| The same, with the store on the gateway's disk | 1,684 (1,259-1,744) | 1,168 (1,160-1,209) | 3,140 (2,928-3,451) |
| smbclient get 256 MiB, signed, MiB/s | 656 (655-783) | 498 (350-521) | 334 (297-374) |
| smbclient put 256 MiB, signed, MiB/s | 517 (444-715) | 396 (297-397) | 368 (357-419) |
| smbclient get 256 MiB, encrypted, MiB/s | 877 (834-1,053) | 914 (886-1,208) | 635 (624-677) |
| smbclient put 256 MiB, encrypted, MiB/s | 521 (408-736) | 542 (528-738) | 583 (408-620) |
| Copy in 1,168 files, s | 2.44 (2.04-2.56) | 2.35 (2.22-4.37) | 1.43 (1.35-2.00) |
| Copy them out, s | 1.17 (1.13-1.27) | 1.41 (1.30-1.64) | 1.36 (1.34-1.81) |
| Delete them, s | 0.89 (0.83-1.00) | 0.99 (0.94-1.69) | 0.84 (0.84-1.11) |

With a 40 GiB backlog in a journal on a disk, the first release served within 4.8 s of a kill.

## Failed runs

[`firm` at full sizes](full-sizes.md) ran three times on separate 8-core machines. The first run **failed** in its unmeasured set-up: the stand-in store stalled for 3.5 s, and one gateway refused four uncached reads, as in an outage. Nothing was late, wrong or missing in any run.
None of them drew a very popular file of over 100 MB. A run on 4-core machines did: its reads of 2.3 GiB/s saturated three gateways, and small warm files had a p99 of 3.7 s and a maximum of 29 s.

`global` does not fit one machine. On one 32-core machine all sites and sessions came up, but the load saturated the processor, half of it in the kernel.
Acknowledgements passed 10 s and reads failed, and the run was stopped after 20 s.

## Checks at bc7138a

Of 100,000 seeds 3 failed, and of 20,000 with pairs 2: [seeds-8](bugs/seeds-8.md), [seeds-9](bugs/seeds-9.md) and [seeds-10](bugs/seeds-10.md). The 1,000-fault check, also on a shared machine:

| Run | Cores | Acknowledged saves | Reads | Violations |
|---|---|---|---|---|
| Single gateways | 22 | 43,525 | 297,823 | 1 [needless copy](bugs/check-7.md) and 1 [duplicate](bugs/other-6.md) |
| With `up --pairs` | 30 | 46,709 | 316,058 | 1 needless copy |
| Confined by `taskset` | 8 | 47,995 | 304,780 | 1 report of a lost save, which [an error of a probe](bugs/check-6.md) explains |
| The same, with that probe corrected | 8 | 49,611 | 302,282 | 7 reads [over 30 s stale](bugs/K8.md), 9 uncached reads that took over 5 s, 1 needless copy and 1 duplicate |

## History checks of the second release

Each run had one machine of 8 cores, which the first overloads (load average about 60). The smaller runs shared theirs with up to three others.
**No save was lost and no read had wrong bytes, but the first run fails the 30 s promise.**

| Runs | Faults | Acknowledged saves | Reads | Violations |
|---|---|---|---|---|
| The documented command, once | 1,000 | 50,890 | 297,405 | 1,399 reads of 17 files were over 30 s stale, for up to 80 s more, nearly all in the two busiest directories. 11 duplicate copies and 1 needless one, of 16,882 |
| `--sites 6`, twice | 600 | 24,641 | 163,172 | 2 duplicate copies |
| Three sites with the `firm` rate per site on 15 files (`--projects 3 --files-per-project 5`), 66 times | 2,874 | 86,766 | 576,336 | 2 duplicate copies and 1 needless one |
| The same with `up --pairs`, 11 times | 660 | 12,760 | 75,349 | None |
| The same during a rolling upgrade, 7 times | 35 | 7,801 | 65,889 | None |

## History checks of the first release

| Run | Faults | Acknowledged saves | Reads | Violations |
|---|---|---|---|---|
| One machine | 1,000 | 45,733 | 308,929 | None |
| 13 separate machines, 235 s, 64 KiB mean | 18 real power losses, among them of the whole store and of all gateways, and 7 partitions | 25,056 | 202,784 | None |

The audit's result is from one run of 290 s on 20 separate machines: 14 sites, 2,100 sessions, 26,890 acknowledged saves of 140 KiB on average
after the set-up, and 274,639 reads. The sequencers had one core, half the recommended size. 47 faults hit gateways, store nodes and sequencers: kills, pauses, partitions,
12 power losses, and old and empty disks. Two collections with a retention of 5 s deleted 1,281 versions; no pack was old enough. **There was no violation.**

| Promise | Check | Result |
|---|---|---|
| P1 Durable | Every acknowledged or read version, or an edit of it, ends in the file or a conflict copy, unless a client loaded and deleted it | Holds. 67 saves, each under 10 s old and not yet read elsewhere, went with four gateways' disks |
| P2 Both kept | The same for collisions, also after a lost disk | Holds |
| No needless copy | Each copy has a collision, exists once and names its site | Holds for 2,515 copies. 11 keep deleted content from a stale create, and a lost disk permits 2 |
| P3 Fresh, whole | Every byte is compared; no read is 30 s stale; no file vanishes; all sites end equal | Holds |
| P3 Ordered | One order explains all edits and reads | Holds |
| P4 Own saves | No read returns a version older than a change acknowledged at its site | Holds, also for 906 deletes |
| P5 Outage | Used files stay readable, other reads fail in time, saves succeed until the journal is full | Holds; 248 of 256 MiB were accepted |
| Directory rename | Every site shows it in 30 s, and every file and edit ends under the new name | Holds |

## Fourteen offices on separate machines and ideal links

```sh
sitefs-testbed load --cluster cluster.json --full-sizes --duration 45s --min-poll-interval 5ms
```

These figures are f44568d's. Each gateway had an 8-core virtual machine with a disk of 250 MB/s, which also ran its link and its `load-worker`. The three store nodes had 6 cores and kept their data in memory.
The volume started empty. The mean file had 700, 627 and 585 KiB, and the busiest link was 12 to 22% used outwards and 23 to 38% inwards.

| Three runs, ms | p50 | p99 | Maximum | Target for p99 |
|---|---|---|---|---|
| Small save-to-open, warm | 266, 280, 285 | 458, 617, 476 | 713, 1,100, 674 | 500: **missed** in one run, where store requests were slow |
| Small save-to-open, cold | 281, 298, 287 | 621, 689, 584 | 901, 1,160, 732 | 1,000: met |
| Large save-to-open, warm | 500, 510, 486 | 3,313, 2,221, 1,821 | 4,324, 4,091, 3,959 | |
| Large save-to-open, cold | 678, 759, 665 | 1,662, 3,929, 1,606 | 3,482, 4,580, 1,730 | |
| Small acknowledgement | 7.6, 7.2, 7.1 | 38, 35, 67 | 173, 146, 193 | 25: **missed**, beside large saves on the same machine |

No save was late, wrong or missing. One run **failed** in its unmeasured set-up, where a 3.5 s stall of the store made four uncached reads fail.
The runs have no very popular file of over 100 MB. Reads of one at 2.3 GiB/s saturate 4-core gateways, and small warm files then have a p99 of 3.7 s and a maximum of 29 s.
