# Bases after a lost disk

## Problem

Bases exist only on a gateway's disk. After that was emptied or restored from an old copy, an editor that had loaded v1 replaced another
office's v2 without a copy. The audit counted 7 such saves in one run, and the simulation's oracle excused them.

## Noticing the loss

| Option | Verdict |
|---|---|
| Store bases in the bucket | A first read would wait for the WAN, and fail in an outage. Not built |
| Suspect every unclean restart | Exact, but each crash would cost 30 days of extra copies. Not built |
| A process counter in the bucket | Misses a snapshot that was taken and restored within one process, which is the usual backup. Not built |
| A counter in the status record | A restored disk counts through the same numbers again, and a new field must encode identically in older builds, or digests differ. Not built |
| Remember the times of the disk's own status records | Chosen. No format change and no request; one local sync every 15 s |

If the site's last status in the feed is not among the disk's last 32, another disk wrote it. A disk can be lost before its first status, so
a new site also lists `gateways/<site>/` once. Until the check has run, as when a restored disk starts in an outage, arrivals stay recent.

A copy that was taken after the last status is the same bytes as a disk that lost power at that moment, so no check can tell them apart.
That is the stated limit, and the only case that the oracle still excuses.

## What to do then

"A save without a base keeps a copy" is not enough: a thumbnail read would set a first base at v2. So a missing base is replaced by one at
an unknown older version, and the existing rules for partial, background and locked reads apply unchanged. It is left out for content saved over 60
days ago, for files created here since, and for deletes that cannot be a step of the save, which would otherwise bring deleted files back.

Two first guesses were wrong:

- *A version saved by this site needs no copy.* A colleague may have saved on top of v2, and the record that says so is lost too.
- *An inherited base is as good as one's own.* The audit's clients share a user and an address. Ignoring inherited bases altogether would give a script with a
  new GUID per run one copy per run, so they are ignored until one copy of that epoch exists.

The price is at most one extra copy per client and file, or a report if the client loaded the file again without a lock file.

## Checking it

With the check removed, no seed failed at first in a run of several minutes: an empty disk treats everything as just arrived, and few editors waited another 30 s.
Editors that span a loss now usually do, and 5 of 2,198 seeds fail without the check.

A run weighted towards lost disks found one fault in the fix. The age of a delete was measured against the lost machine's clock, and with that a day ahead
the first step of a save counted as an old delete.
