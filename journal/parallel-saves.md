# Parallel saves

## Problem

After [the first round](in-office-speed.md), 32 clients saving 64 KiB by temporary file and rename got 1,166 saves/s, and Samba 2,629 or more.
A save was four updates and about seven uploader transactions, 0.5 ms in all, under locks that admitted one thread.

Figures are from a quiet 32-core AMD EPYC virtual machine with one virtual disk, in runs of 1.5 to 3 s. The first run after the machine's start was
often half as fast as the rest, whichever build it ran. The floors are in the first round's entry.

## Result

`bench --peers samba --baseline OLD --suites local --local-operations '^save 64'`, three alternating rounds. The old build is f18684d, and the difference includes
the changes to the SMB server since. *Apart* adds `--remote-dir /dev/shm`, so that the store's three replicas and the other sites do not share the measured disk.

| | sitefs | Old | Samba |
|---|---|---|---|
| 32 clients, apart, saves/s | 2,992 / 2,632 / 2,656 | 1,220 / 1,414 / 1,337 | 2,609 / 3,118 / 2,975 |
| 32 clients, apart, p50 in ms | 9.5 / 11.1 / 11.1 | 25.0 / 21.5 / 22.9 | 11.7 / 9.8 / 10.0 |
| 32 clients, apart, server CPU per save in ms, upload included | 2.8 / 2.8 / 2.8 | 3.6 / 3.3 / 3.5 | 3.5 / 3.3 / 3.5 |
| 1 client, apart, p50 in ms | 3.38 / 3.76 / 3.67 | 3.91 / 3.73 / 3.67 | 4.64 / 3.85 / 4.02 |
| 32 clients, one disk, saves/s | 1,259 / 1,684 / 1,744 | 1,209 / 1,160 / 1,168 | 3,451 / 3,140 / 2,928 |
| 1 client, one disk, p50 in ms | 4.37 / 3.86 / 3.57 | 4.10 / 4.17 / 3.75 | 3.57 / 4.19 / 4.24 |
| Copy in Go's `src/crypto`, one client, apart, s | 2.20 / 2.22 / 2.33 | 2.36 / 2.35 / 2.37 | 1.48 / 1.39 / 1.47 |
| Delete it, s | 0.92 / 0.97 / 0.77 | 0.97 / 0.97 / 1.01 | 0.88 / 0.86 / 0.91 |

Twice Samba's rate is missed. A single client gains little, because it never waited for a lock.

The remaining figures come from a loop of the same saves outside `bench`, apart unless marked. The gateway saturates at about 4,100 saves/s with 128 clients
(3,332 / 4,126 / 4,151 / 4,295), and makes 3,341 / 3,792 / 3,772 with 512, against 1,045 / 1,645 / 1,720 before. The rate of 32 clients holds for 20 s
(1,752 / 2,926 / 3,070), while the backlog grows to 160,000 changes and the process to 1.6 GB, since the link carries only 950 saves/s.
With the whole cluster and the clients on four cores, the new build makes 559 and the old 515 (one run).

## Design

| Change | Why |
|---|---|
| A transaction locks one directory (`replica/scope.go`) | Lookups, conflict checks, encoding and the journal append then run in parallel. Only making a commit visible is global. A transaction that turns out to span directories is run again alone, so a missed case is slow rather than wrong |
| The journal buffers frames for allocated segments | `pwrite` ran under every lock. Allocation keeps `ENOSPC` in `Append`; on a nearly full disk frames are written at once, as before. One task runs consecutive syncs, and a waiter wakes once |
| Locks spin, then sleep, and are never handed to a sleeping thread | A wake-up takes 0.1 ms, during which the lock was idle |
| One task makes the uploader's first plans | Most end their task, and each had started a goroutine under the lock |
| `Poller` | Up to 768 commits in flight woke at every feed batch |
| `Preload`, `orderedMap` | Key-value misses and B-tree updates leave the section that stops readers |
| Reused payload and send buffers | Two of the three copies of the content no longer allocate |
| `SyncInBackground` | A client's sync queued behind the uploader's. From 160 syncs/s, the uploader waits up to 5 ms to share a client's; below that it never waits |

What each gains alone: the final build with one change switched off, three alternating runs with 32 clients. The last runs of the second group met a busy host.

| Build | Saves/s | Gain at the median |
|---|---|---|
| All changes | 1,399 / 2,994 / 2,844 | |
| Every transaction runs alone | 1,782 / 2,200 / 1,934 | 47% |
| No allocation or buffer in the journal | 2,275 / 2,600 / 2,409 | 18% |
| No spinning | 2,491 / 2,747 / 2,473 | 14% |
| A goroutine for every first plan | 2,573 / 3,157 / 2,680 | within the noise |
| No `Poller` | 2,770 / 3,140 / 2,826 | within the noise |
| All changes, second group | 2,759 / 2,972 / 2,510 | |
| No `Preload` | 2,824 / 2,948 / 2,536 | within the noise |
| B-trees updated in the commit | 2,818 / 3,002 / 2,418 | within the noise |
| No reused buffers | 3,049 / 2,818 / 1,181 | within the noise |

Without the planning task, `Poller` and `Preload` together, the rate is 2,941 / 3,165 / 3,121 / 3,180 against 1,620 / 3,184 / 3,305 / 3,426, about 4% less, so they stay.
`SyncInBackground` gives one client a p50 of 3.77 / 3.36 / 5.58 ms against 3.79 / 3.75 / 5.01, which proves nothing. The checkpoint by generations and the journal's
paged record table were not timed alone.

## What failed

- **Making the serial section ten times shorter.** That was the plan. With no system call left in it, one disk for everything, and the global lock still in place, the rate
  went from 1,021 to 1,832 and stopped: 2,041 with 128 clients, 1,917 on tmpfs. The profile of an update was flat, and its leaves were map lookups, string comparisons and
  allocation, which suggests cache misses. An update still took about 70 µs.
- **A dedicated thread for all updates,** to keep them in one core's caches: 1,732 against 1,832.
- **Huge pages for the heap, and a 200 MiB ballast** against frequent collections: 1,415 with both and 1,780 with the ballast, against 1,732.
- **Spinning four times as long:** with 128 clients and one disk, 2,661 saves/s at 5.0 ms of CPU each, against 3,152 at 3.0.
- **Blaming the load client.** It uses 1.7 to 2.3 ms of CPU per save in one process. With 8 or 32 processes the rate was 1,835 and 1,678 against 1,770 (one disk), and the
  same client drove Samba to 3,858.
- **An `fdatasync` per caller,** as Samba has, in place of group commit: 2,024 / 2,114 against 2,451 / 2,947.
- **`sync_file_range` after each payload:** 2,306 / 2,712 against the same.
- **Delaying the cache's syncs** to a common instant every 25 ms while the journal is busy: 2,947 against 2,913, and 1,786 against 1,876 on one disk.
- **Counting a put's earlier saves against its lane,** on the guess that puts in flight explain the 1.6 GB: resident memory stayed at 1.5 GB. It follows the number of pending changes.

## What is left

Of a save's 10.7 ms with 32 clients, 3.4 ms are two waits for a sync, 1.2 ms waits for locks, about 1.1 ms the gateway's own work, and the other 5 ms the client and the scheduling
of both. A round of the journal takes 1.0 ms with the disk to itself, where `dd` needs 0.26 ms for 64 KiB and 0.55 ms for 512 KiB. It takes 1.8 to 2.2 ms when the store shares the disk,
which is the whole gap between the two set-ups. Twice Samba's rate would allow 5.4 ms per save, so it is out of reach of the gateway alone with this client.

Commits still stop all readers, for roughly 15 µs plus the longest running read. Removing that needs readers that lock directories as they meet them. Saves in one directory still run one at a time.

A single client's tree copy is 0.7 ms per file slower than Samba's, probably because `smbclient` does not flush, so that only sitefs syncs at each close.
