# Tracing the failed seeds of the SMB clients

## Problem

About one seed in 1,000 of [`simulate --smb`](simulation-of-smb-clients.md) failed, and nobody knew whether the product, a client model or the oracle was wrong.
Five seeds were left from 82c98c68. A sweep of b9b7e1f5 from seed 100,000 added 11 in about 7,000, and three others were seen there too. The oracle and the models were not changed.

## Causes

| Seeds | Requests | Cause | Fix |
|---|---|---|---|
| 3018 | A stale device overwrites the file and does not close it. A colleague reads those writes, and saves | The colleague's read counted as a load of the version that both replaced, and the stale device's own flush came too late. That version got a notice and no copy | A flush that carries another device's whole save runs the check for that device too |
| 100024, 102795, 103336, and by their requests 105991 and 107110 | Linux overwrites, a colleague writes or overwrites, and Linux sends the FLUSH of its `open` (simulation-4) | The state that skips this FLUSH belonged to the file, and any change ended it | It belongs to the handle, and is in its record |
| 102374, 103719 | The reply to that FLUSH is lost, and Linux repeats it | Only the first was skipped | Each is skipped until the truncation or a write |
| 9779 | A device reads all of a colleague's unflushed save, the gateway restarts, and the device saves over it | A handle's record was refreshed only when the bytes read had doubled, which the last 3 bytes had not. After the restart the saves conflicted, and the older one took the name | The read that completes the load refreshes the record |
| 2663, 4084, 1122, 100891, 101172 | One program saves in place, a colleague's save overlaps it, and another program of the first device reads | The read merged the colleague's save into the session, so the rest of the save completed a mix (saves5-9) | See below |
| 102286 | Linux keeps a cached reader that has joined a writer's session. Another office saves, and Linux opens for writing | The new handle joined the reader's old version | Only a handle that writes or locks keeps its cache on a version. The reader fails, as a pinned one does |
| 706 and 2145, at 7087cf3d | Linux writes a temporary file, the power fails, and Linux ignores its unanswered CLOSE and renames the file | The record of unflushed writes is synced 50 ms late. Opens allowed for that, and renames did not, so an empty file replaced the document | A lost handle that had created or overwritten a file fails one rename. So does an empty source, for handles without a record |
| 400337, after the other fixes | A device empties the file, a colleague saves on top of that, the gateway restarts, and the first writes less | Recovery resumed the session from the colleague's version, whose last bytes remained | A session with no content resumes from an empty base |
| 6289 | Linux overwrites after lost writes, and its `fsync` is skipped | The model then lacked the FLUSH of `open`. The kernel's `cifs_setattr_nounix` sends it before it sets the size | c00e3458 had corrected the model |

Seeds 105592, 278 and 1544 also had an empty version, [from simulation-4 too](bugs/lead-24.md). Each fix has a test in `simulated_seeds_test.go` or `TestRules` that failed without it.
The seeds of 82c98c68 and b9b7e1f5 pass with the first four fixes and that of the sequential save patched into their commits. That proves little: so do 6289 and 102286, whose causes the patch does not touch.

## A sequential save

[Interleaved saves](interleaved-saves.md) gave the name a file server's mix, and reported both contents at the close. So a crash after an `fsync` lost the whole content, and
a save that had only emptied the file before the read was never reported.

While a session is dirty, what its reads merge is in a separate overlay until its next change. That change now discards the overlay if the session has written from offset 0
without a gap, goes on at the end of that run, has never locked, and the overlay has replaced some of the run. The flush then merges or keeps both, as if nothing had been read.

| Option | Result |
|---|---|
| Also discard it for any write at offset 0 after an emptying | 36 violations in the 3,780 cases of `turns`: a device empties a shared file, a colleague fills it, and the first reads and updates it |
| **Do so only if some of the merged bytes are unread** | No violation. In `saves`, reported mixes fell from 1,338 to 1,221, saves that were only reported from 1,669 to 1,567, and surplus copies rose from 5,041 to 5,116 |
| Make the reports durable at each flush | Not built. The name would still have a mix |

The price: without locks or flushes, a device that writes record 0, reads a colleague's update of it and then writes record 1 gets a conflict copy if the colleague has written that too.

These still mix: a save that is flushed before the read, or between the read and its next write; one that is not sequential; and one that reads all of a longer save between its
emptying and its first write, which keeps that save's tail and is not reported. The last has the requests of the `turns` case above.
A further case is a save that has written something when a colleague builds on it and the gateway restarts.

## The rename after a power loss

Failing every rename of a client that has just returned would cover all cases, but fail a whole `mv *`, and the first step of saves that rename the document aside. That was not built.
The flushed part of a temporary file on a mount without leases is [journal-17](bugs/journal-17.md).

## Sweeps

| Commit | Failed seeds |
|---|---|
| b9b7e1f5 | 11 of about 7,000 |
| 677ee45a, with the sequential save | 0 of 3,000 |
| 571a097b, before its last rebase | 1 of 2,500: 400337 |
| 4e0a966c, before its last rebase | 0 of 3,000, and 0 of 500 with pairs |

## review-3

The report of an overwritten save looked up the authors of the bytes in the session's view, which compaction forgets. The session now keeps the ranges that merges have changed since its
first write. `TestCompactionChangesNoMerge` no longer ignores overwritten versions. The counts of `saves` and `turns` did not change.

## Wrong guesses

- The first sweep reached 80 GB, which looked like a leak. After 350 seeds the live heap was 9 MB. With a collection target of 1,000%, the heap that each collection found live grew from 22 to 782 MB in
  13 s, probably because what is allocated during one counts as live. `simulate` now sets a memory limit.
- Seed 100891 did make its two cut-off saves. The oracle reads only reports that carry a version, which those do not, so it is stricter than the manual. That was left.
