# One sync for each acknowledged step

## Problem

A save by temporary file has two acknowledged steps, and took 5.5 `fdatasync` calls. Each journal round synced its segment and then its [mirror](bugs/K20.md), and each first read of a version waited for a round.
With syncs of 0.5 s, a save took 3.0 s and a cached read 1.0 s.

All times here are from 4 cores of a virtual machine with a load average of 30 to 120, on ext4. They vary by a third between runs, so trust the counts.
The client is a signed SMB 2.1 loop of 64 KiB saves, or `smbclient` with a tree of 1,168 files. Counts are from `perf stat` on the gateway, and include its uploads.

## The mirror

The two syncs were in series because a mirrored frame that its segment lacks must mean damage. Otherwise a power loss would be reported as a lost save.
If the mirror has all the bytes of the round, recovery can put them back, and need not know which it was. So the order is no longer needed. The options were timed with plain files (median of 300, ms, last of three runs):

| Round | 68 KiB | 3 KiB | |
|---|---|---|---|
| One sync, no mirror: the floor | 0.35 | 0.29 | Reopens K20 |
| Segment, then mirror, as before | 0.99 | 0.90 | |
| The same, with a mirror of zeros | 0.88 | 0.93 | |
| Both at once in two threads, with a copy | 0.80 | 0.77 | My first plan. The time is in the device's flushes, which did not overlap |
| `sync_file_range` on both, then two syncs | 0.86 | 0.81 | |
| **`sync_file_range` on the mirror, then the segment's sync** | **0.59** | **0.53** | Chosen |
| The copy in the segment itself | 0.48 | 0.32 | A power loss and the loss of that file would leave the last saves unnamed |

The chosen one relies on one flush covering the whole device, and on the mirror's bytes being overwrites. So it is used only on ext4 without data journaling ([journal-38](bugs/journal-38.md)), the mirror grows in steps of 128 KiB of zeros, and a round that grows it syncs both files.
With `data=journal`, or blocks that a reflink shares, the mirror's last round may be lost in a power loss. The segment's durability does not depend on any of this.

Two syncs remain for a round of over 256 KiB, the first of a segment, other file systems, and a pair, whose standby syncs rounds in any order. A small save's bytes are written once more.
`/proc/PID/io` shows far more, because it counts whole folios; a trace of the block layer showed 4 to 8 KiB for a 2 kB write.

## Slow disks

With one sync a round, each step still took two: the uploader or a checkpoint started a round just as the previous step was answered. A background request now leaves a sixteenth of the last sync's duration after the running round, if that exceeds 5 ms.
Concurrent rounds were not built, since Linux reports a write error to only one of two concurrent syncs of a descriptor. So one client's step can still wait behind another's.

## Reads

**A first read still waits for one sync.** The design below was built in b5979755 and 17fdcb5c, and removed: a stale save may not drop from a conflict copy to a notice.

No design gives exact verdicts without a sync: after a power loss, a device that has read a file and one that has not leave the same disk. So the question is on which side to err, and for how many devices and files.

| Option | Result |
|---|---|
| No wait, and only the rule for an unclean restart | Not built. A device would inherit the newer record of its user's other computer, and its stale save would get no copy |
| Write the records of a directory's other files ahead | Not built. Each directory still waits, and unread files get records |
| **One durable marker for each device, with its epoch and feed position** | Built and removed. A kill keeps the epoch and the records. After a power loss, the device's inherited records do not count for files that changed since its marker |

A read still waits if anything but its own record may be unsynced: the device's first in a process or a day, a version that has not been served here for a second or two, a withheld or older version, a rename, or a lock file. Pairs and volumes below format version 4 always wait.

The records are synced about 20 ms later, plus the sync. A power loss within that time costs this:

- The device's save of the unchanged file can get a needless copy or a notice.
- Its stale save gets a notice instead of a copy if it is made in another office, or onto an older file that a directory swap has put at the path.

If the device then replaced the whole directory, the colleague's version got neither, which a scenario showed after the first version was written. A marked device without a record now counts as stale there.
So for 30 days after a power loss, its replacement of a tree that it never opened makes copies of the files saved in the last 60 days, as after a lost disk.

`loads_before_power_loss.txt` failed without either rule. 1,500 new seeds and 600 with SMB clients passed before the second was added.

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| The copy in the mirror | `fdatasync` calls for a save; for a file copied in; out | 5.5; 3.2; 2.0 | 3.2; 2.0; 1.0 |
| | One client's save, p50, ms | 8.2, 8.0 | 6.2, 6.4 |
| | With 32 clients: calls for a save | 1.45 | 1.26 |
| Markers (removed) | `fdatasync` calls for a file copied out | 1.0 | 0.08 |
| | A cached read with syncs of 0.5 s, p50 | 1,011 ms before both | 3 ms |
| Background requests yield | A save with syncs of 0.5 s, p50 | 2.0 s; 3.0 s before the copy | 1.0 s |
| At most 4 messages for interests in a heartbeat; the rest go with it | System calls for a file copied out | 44 | 17 |
| | Socket reads and writes for each read of 32 clients | 1.4 | 0.1 |
| [Pooled delta encoders](small-deltas.md#a-cheaper-encoder) | Encoding a 64 KiB edit | 17 ms, 11 MB | 0.23 ms, 7 kB |
| A cache of the cache index's rows; stacks grown at a task's start; no folding of `.tmp` names | Not measurable alone in this noise. They were 7% of a read's profile, 4% of a save's, and a tenth of its allocations | | |

The rows for interests were measured with the markers in place.
The slow syncs were injected with `strace`, which does not delay `sync_file_range`.

## What is left

The profile of a save is flat, with 1,800 to 2,200 allocations, and its CPU time did not change measurably. With 32 clients, planning uploads takes 14%, the rename's verdict 8%, and Pebble's point reads 7%.
CPU time for each MiB was profiled and not changed: of a 256 MiB put, SHA-256 takes 15%, copies 15% and system calls 25%, and each MiB allocates 2.5 MB, mostly in `newPack` and the relay's `sendMessage`.
