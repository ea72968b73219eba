# Speed in the office

## Problem

With 32 clients saving 64 KiB files by temporary file and rename, the gateway made 705 saves/s and Samba 2,793, on a quiet 32-core
AMD EPYC virtual machine. The gateway used fewer than three cores. In its mutex profile, 95% of the waiting was on two `sync.RWMutex`es,
the volume's and the replica's. Unless marked, figures are single 2 s runs of `bench --suites local` on such a machine, whose
repeats differ by up to 20%. The same runs on a shared machine varied twofold and were useful only for profiles.

## Floor

| Limit | Per save | Saves/s |
|---|---|---|
| Disk bandwidth, 1.6 GB/s by `dd` | 41 µs | 24,000 |
| Two syncs of 0.21 ms (overwrite) to 0.33 ms (append), shared by 32 clients | 0.4 to 0.7 ms of latency | no limit |
| The client's requests, each about 0.13 ms on this machine, and its signing | most of Samba's 3.2 ms | about 10,000 |
| The site's link, 500 Mbit/s | 1.05 ms | 950 sustained; more only fills the journal |
| Sections that one thread at a time may run, as profiled after the changes | 0.26 ms for four updates, 0.24 ms for the uploader | 2,000 |

The last row binds. A sleeping thread also takes about 0.1 ms to wake on this machine, which is longer than most critical sections.

## Changes

| Change | Why |
|---|---|
| Cache of names, absent ones included, and of local records | Key-value reads were a third of the time under the exclusive lock. An absent name cost three. The cache is 8 MiB, since its hits come from within one request, and is invalidated by written row rather than by effect |
| `CombiningLock` for the volume | `sync.RWMutex` alternates one writer with the waiting readers, at two wake-ups a turn. Now one thread runs all waiting updates |
| Replica: `writerMu` for staging and journaling, `mu` only for applying; `reconcileMu` | Readers waited for the uploader's plans and for journal writes, and a client queued behind up to 768 uploader tasks |
| `inspect`: reads that create no file handle skip the volume's lock; `platform.RWMutex` | A save made about 20 reads, and each waited for a batch. Their waiting fell from 30 s to 8 s in a 4 s profile |
| No `ppoll` while other clients modify files | A thread in `ppoll` keeps its P, and so the goroutines that it has just woken |
| Bitmap of the journal's live IDs; hash lookup of pending names | Each new segment sorted every live ID under the lock. Both matter with a backlog, and neither was timed alone |

What each gains alone: the final build with one change removed, in three alternating 1 s runs with 32 clients.

| Build | Saves/s, runs 1 / 2 / 3 | Gain of the change, at the median |
|---|---|---|
| All changes | 1,262 / 1,228 / 1,292 | |
| No name and record caches | 1,044 / 1,009 / 837 | 25% |
| No combining | 1,138 / 1,099 / 899 | 15% |
| `inspect` takes the volume's lock | 1,138 / 1,091 / 971 | 16% |
| `ppoll` always | 1,173 / 1,146 / 1,013 | 10% |

The split of the replica's lock was not removed alone. Against the baseline commit, which also lacks other work, the rate is 1,166 to 613.

## What failed

- **Each of the first fixes seemed to gain nothing.** The caches and the two lock changes gave 762 and 954 saves/s, and `inspect` 909 to 962.
  The waiting only moved, from readers to syncs, which completed every 3 ms on a disk that needs 0.3 ms. A run on tmpfs made only 1,203,
  so the disk was not the cause. Turning `ppoll` off gave 1,157 and 1,165.
- **A lock that any running thread may take first, in place of the volume's.** Under saturation `sync.Mutex` turns to hand-offs, and every
  reader then woke in single file (shared machine, by block profile). It remains for the replica, whose exclusive sections are short.
- **Spinning for 300 µs before sleeping.** On the replica's and the journal's mutexes: 1,291 against 1,157, within the noise, for 7% more CPU.
  In the combining lock too: 1,206, for 50% more CPU. Not kept.
- **Runtime settings.** `GOGC=1000`: 1,008 against 909. `GOMAXPROCS=8`: 1,152 against 909, but `GOMAXPROCS=6` without `ppoll` only 1,257 against 1,157. Not kept.

## Bounds, by removing work

These builds break promises and were only measured.

| Without `ppoll`, and without | Saves/s | p50, ms | Gateway CPU per save, ms |
|---|---|---|---|
| nothing else | 1,157 | 26.4 | 3.5 |
| syncs | 1,434 | 21.1 | 3.3 |
| uploads | 2,116 | 14.1 | 1.7 |
| both | 2,445 | 11.9 | 1.6 |

One client's p50 is 4.18 ms with uploads and 2.87 ms without, against Samba's 3.17 ms. Without uploads the store and the sequencers, which share the
machine and the disk, are idle too. Holding uploads back while clients save would therefore win half of the gap. It was not done, because it lengthens
save-to-open and the time for which a save exists on one disk.

## What is left

Even without uploads and syncs the gateway stayed below Samba, which runs a process per client. [Parallel saves](parallel-saves.md) continues from here,
and replaces the volume's `CombiningLock` and `inspect`.

Stat, reads, tree copies and the idle gateway are in [smb-request-execution.md](smb-request-execution.md).

## The cost of ordering, drafts and the new transport

After f44568d, these raised the gateway's CPU time per save 1.4 to 1.6 times and a save's latency 1.15 to 1.2 times. Of the added CPU time, 40% was the uploader's plans and 45% the pool of TCP connections.
Embedded puts then brought it to 2.4 to 3 times with 32 clients.

Whole runs of the suite differ by up to 40% on a virtual machine, and the first on a new one also pays for its first use of each page. So each build below ran in a cluster of its own,
all at once, and took turns in slices of at most 1 s. Figures are medians over the rounds; ratios are to f44568d.

| Change | Alone | Rounds |
|---|---|---|
| A client in bulk embeds no puts of its group | CPU per save with 32 clients: 2.4 to 3 times before, 1.5 after | separate runs |
| [Reads lock one directory](reads-and-locks.md) | 32 clients: 2,564 to 2,951 saves/s; f44568d made 3,031 | 7 |
| A save's interest in its directory goes with its intent, not in a message of its own | Empty create: p50 1.28 to 1.14 times, CPU 1.53 to 1.33 | 31 |
| A new temporary name gets no plan until a change waits for it | 4 of 14 plans per save. One client: p50 1.11 to 1.08 times, CPU 1.37 to 1.34. Nothing with 32 | 41 |
| One timer for many handles; deferred outcomes decoded once; the sync of a new temporary file's marker overlaps its writes | Not timed alone | |

| Tried and not kept | Result |
|---|---|
| Profile-guided optimisation; `GOGC=800` | No change of p50 |
| Writing the journal's mirror once in 8 syncs | 2,955 against 2,951 saves/s |
| No marker syncs at all, as a bound | No change for one client |

One client's save remains 0.3 to 0.45 ms slower, and no part of that is large: 48 µs for directory times, 39 for the mirror, then larger index rows, drafts and verdicts.
The remaining extra CPU time is the pool's acknowledgements and wake-ups, and the plans' walk over a client's pending changes (`VisitClientChanges`, 70% of planning with 32 clients).

That CPU time matters on saturated processors. With all 14 sites of `firm` and their clients on one 8-core machine, alternating, small warm save-to-open had a p99 of 1,981, 2,346 and 1,292 ms
against f44568d's 978, 608 and 632, at 1.7 to 1.9 puts per save against 1.4 to 1.5. With a node killed it was 2.3 to 5.5 s in eight runs. No check failed.

Copying a tree out takes twice as long as before. A build in which a first read does not wait for its load record's sync took 1.6 s against 5.2 (8 cores, three runs each).
The wait stays, because a device that lost its record in a crash would later inherit a newer one, and its stale save would get no conflict copy. [One sync](one-sync.md) continues from here.
