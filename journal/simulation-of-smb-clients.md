# Simulating SMB clients

## Problem

The [simulation](simulation.md) called `vfs` directly. Leases, deferred closes and reconnects were tested only by scripts that each send one fixed order of requests, and most
losses that testers found at 9e351ba needed exactly those features.

## The server on the injected runtime

| Was | Is |
|---|---|
| A `select` on a node's channel, the tree's channel and the request's context | An event, and a context that the tree's disconnect cancels |
| Three `sync.Mutex` that are held across file system calls | `platform.TaskMutex`. A `Semaphore` would cost three allocations for each open |
| A `WaitGroup` in each open | Its counter of requests, and a signal that exists only while a CLOSE waits |
| Four loops over maps | Sorted by ID or path. None is in a read or a write |
| The boot ID from `/proc` | `Disk.Identify`, with the same hash |

`BenchmarkCommands` ran alternately four times on a busy machine. An open, read and close took 29 to 109 µs before and 40 to 83 µs after, and a stat 16 to 56 and 23 to 65 µs.
That noise hides any difference of less than a factor of two.

## Options

| Option | Verdict |
|---|---|
| Run the connection layer too | Not built. It is goroutines, sockets and cryptography, and decides nothing about files. The simulation repeats its two relevant rules: a break follows the reply that granted the lease, and a logon ends the previous session |
| Send the existing workload through SMB | Not built. Every seed would change, and the mutations depend on them. Its oracle also looks into the replica between a client's steps |
| **A mode with its own workload and oracle, on the same machines, store and faults** | Chosen. A seed takes about 0.1 s of CPU, and 0.2 s with pairs |

The client models come from the Linux 6.1 behaviour in [the journal](leases-and-publication.md), from `smbfs_open` and `smbfs_close` in Apple's source, and for Windows from MS-SMB2 alone.
A fault at a random time mostly meets an idle client, so 70% of the faults wait for one of a device's next 30 messages.

The oracle is weaker than the other one about stale saves: a save may be replaced without a copy by any device that was sent one page of it, provided that history has it.

## What it found

| Fault | State |
|---|---|
| Until Linux had acknowledged the end of handle caching, each write of a rewrite counted as an append to a log, and became a version | Fixed. The first fix also excluded a first append, and broke a test |
| After a break had timed out, the client kept what that break had left it, and only another office's change revoked that | Fixed: so does a save in the same office, and a break of read caching that was queued. This was found by reading, while tracing a seed |
| A break of a lease whose opens were all disconnected waited for their reclaim. Linux opened the file anew, kept handle caching, and lost a closed save in its own crash | Fixed: every response that reports the lease is followed by that break |
| A second handle that read its device's own unflushed writes counted as a load of the replaced version, so a stale save got a notice and no copy | Fixed. The first guess, a possible load through the lease, was wrong |
| The handle of an overwrite whose reply was lost kept its computer on an older version for 60 s | Fixed: the CLOSE of the repeated save releases its write record |
| A new reader joined the session of an older reader of its cache, and a colleague's write moved it to another version | Fixed in `vfs`. A first fix in `smb/files` had no effect, because there the older reader counts as pinned |
| A colleague's save fell between a failed reconnect and Linux's reopen by name | Fixed: the reopen repeats the check. That made a later open fail in about 3% of the seeds, since the other clients send no reopen. For them the check now ends after 5 s |
| After lost writes, the first FLUSH of any client's overwrite was answered without saving, as if it were a step of Linux's `open` | Fixed for other clients. One that is taken for Linux and sends no such step would still lose that flush in a fault |
| A gateway panicked at its start if a recovered reader had read a colleague's unfinished save | Fixed |

Each fix has a Go test in `smb/files`. [Four more finds](bugs/simulation-1.md) and [the remaining seeds](failed-smb-seeds.md) were traced later.

| Commit | Failed seeds | With pairs | Note |
|---|---|---|---|
| 5586ea88 | 15 of 5,000 | 4 of 1,000 | Nine were not traced: eight saves that were only in history, and one mixed read |
| 7cf9c1dd | 9 of 5,000 | 2 of 1,000 | |
| db9bcb5a | 1 of 4,000 | 1 of 600 | simulation-2, and the panic |
| 53153716 | 3 of 5,000 | 0 of 1,000 | Two came from the Linux model's overwrite, and one was the mix of saves5-9 in a cache |
| 82c98c68, with both corrected | 2 of 1,500 | Not run | simulation-4 |

## Where the models were wrong

- An overwrite kept the client's cached pages.
- A Mac overwrote through a second handle. It opens or reuses the shared one, and sets the size.
- A handle that Linux had not reclaimed kept the lease alive after the last connected handle was closed.
- A cached handle was dropped while its reclaim was in flight.
- The oracle read the current version without its location, and reported a save as lost whose mix it had excused.
- A rebooted device did not reset its old connection, so its breaks went there. Until such a reset, the real server sends them there too.
- Linux reused a handle that it had not reclaimed, and its overwrite lacked the FLUSH and the change of size that follow.
- The oracle expected a second break while the first was unacknowledged. The server queues it, for up to 35 s between clients of one office.

## Mutations

Removing only the rule that a superseded handle gets no lease first failed seed 496, and only the break at a write seed 700, because other rules cover most of their cases. Each now also removes the covering rule, and fails
within 30 seeds. No seed up to about 700 showed the removal of the rule that an incidental CLOSE saves nothing, so this mode does not guard it.

## Not simulated

Only `--extended` sends exclusive byte-range locks, writes of named streams, and the deletes of saves.
Never sent: shared or waiting locks, reads of named streams, deletes by a user, oplocks, mounts with `nolease`, listings, notifications, multichannel, parallel requests on one file, requests that time out, full or lost disks, and splits of a pair.
