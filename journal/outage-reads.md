# Reads in an outage

The promise: a file that a site has used stays readable while the bucket is unreachable, and other reads fail within 5 seconds.

## The problem

`sitefs-testbed check` on `firm` found 60 failed reads of previously read files in 1,000 faults, and 18 in 330. No edit was lost.
The simulation had passed the same code. All runs below were on a busy shared machine, with a new random seed each.

| Code | Faults | Violations |
|---|---|---|
| Before | 330 | 18 unreadable cached files |
| Causes 1 to 4 fixed | 600 | 2 slow failures (5), 1 stale read (6), 1 duplicate conflict copy (7) |
| The same | 700 | None, which shows how little one clean run proves |
| 5 to 7 fixed | 1,000 | 5 unreadable cached files (8) |
| 8 fixed | 1,000 | None |
| The same, with other changes | 1,000 | 1 unreadable cached file (9) |

The final run is in [docs/testing.md](../docs/testing.md). The causes come from reading the histories beside the code. They were fixed in groups, so their separate shares are unknown.

| | Cause | Fix |
|---|---|---|
| 1 | The record of the version served was durable at once, its cached bytes only within 250 ms | Sync that content before the record, and before a read of the last byte returns |
| 2 | A stored save left the journal before its cached copy was durable | `Promote` syncs |
| 3 | An open fetched v2, found v3 as the head, and served v3 unfetched | Serve what was fetched |
| 4 | One 6-second timeout, which a SIGSTOP or a failover uses up, gave up the cached version | Four attempts for heads of up to 16 MiB |
| 5 | A 40 ms gap between two partitions restarted the 3-second outage detection | After 4 s of waiting, 1 s of silence is enough |
| 6 | The fallback was the last version *opened*, although later ones had been cached for a minute | A prefetch advances it, is retried, and resumes after a restart |
| 7 | Probably: a fence left a tombstone at a conflict name, which one site took as free and another as used. The bucket was gone before the diagnosis | Both take it as free |
| 8 | The tombstone of an interrupted save erased the fallback, and with it the prefetch of the repeated save | Keep it if the name returns within 5 minutes |
| 9 | A gateway killed between the two renames of its own save had no version served, so it did not prefetch the remote save that took the name | Prefetch for any name with a recent state. See below |

## Options for 1

- Remember the previous version too, and serve it if the last is lost. It needs no sync, but a client would go from v2 back to v1. Rejected without measuring.
- Sync on every cache write. That would put two syncs on every chunk of a bulk read.
- Chosen: the cache tracks its unsynced keys, and a reader waits only if its own content is among them. Waiters share a sync, and a warm read does no I/O.

## Why the simulation missed it

Its crash model was right: it already dropped unsynced index writes. The first guess, a fault that restarts a gateway in an outage soon after a read, still
found nothing in 1,000 seeds with the syncs removed. An idle cache syncs at once and sleeps afterwards, so with few reads the window was milliseconds, not 250.
The oracle also forgave every power loss. Now half of the seeds sync every 5 s, the kill often follows within 1 ms, and power loss excuses nothing.

That failed about 1 seed in 80,000 after the first fixes, and the traces led to three more: `Put` replaced a durable manifest with an unsynced one; a restarted process
never synced its predecessor's files; a manifest refused by a full disk stayed in memory only. One failure was the oracle's: a read that began on a full disk counted as cached.
Reading the code showed that eviction removed a file before the items moved out of it were durable.

## The site's own interrupted save

Every local rename or delete forgot the version served, so that a deleted file could not come back. Now a step of a save does not: a rename to a temporary or backup name or
into a temporary directory, or a delete by a client whose temporary file is waiting in the same directory. Delete-then-create cannot be told from a delete.

The stricter oracle then found one more, in 36,000 seeds weighted towards shared edits and crashes: an open that waited for the head followed the file to its
backup name when a colleague saved, and that name has no cached predecessor. The open now remembers the one that it found first.

## A slow fetch

An open of a head over 16 MiB gave up the cached version after 6 s, before it had read anything. The first fix kept that version until the head was loaded in full.
Review rejected it: a copy program that resumes after the failed read would join half of each version, a wrong answer in place of an error.
Waiting for the whole fetch would keep both promises, but SMB clients time out. So an open waits 24 s at any size, and the fallback ends at the first read that returns bytes.

That broke the outage promise for exactly the files that take longest to fetch. Holding the first read until the fetch is complete keeps every promise, but a 10 GiB model would
block a client for minutes. Now the fallback lasts until the head is cached, and the objection above is met directly: the name's state lists the users who were given part of the head,
and their reads of the fallback fail until one starts at offset 0. The price is that such a user can see the start of the new version, an error, and then the whole old one.

## Still open

- The first sync of a file read with parallel requests follows the request for its last byte, which need not finish last.

## Possibly-overwritten reports

A quarter of the load's saves left a report. Two kinds were wrong and are gone: a stored save of the same site, and a document whose lock file was created just after the load.
The rest come from clients that loaded v1, later loaded v2, and saved unrelated bytes without a lock file. Dropping the report when v1 was loaded long ago was considered
and rejected: an editor left open for a week, with a nightly virus scan, is exactly the case that the report exists for.

## Listings

Backup programs read as many bytes as a listing gave, so a listing must describe the version that the next open gets ([clients1-12](bugs/clients1-12.md)). None of the options was timed.

- List the cached version until the fetch ends. An open waits and gets the new one, so every fetch would cut a backup, with no outage.
- Also serve the cached version at once. Then an open just after a colleague's save gets the old file, which is the main job.
- Chosen: the listing waits like an open. It looks only at an in-memory table of the directory's arriving versions, so a directory without one waits for nothing.

## Renamed files

Keying the cached version by document would close [links1-6](bugs/links1-6.md) and [edits2-8](bugs/edits2-8.md). That is the rule that was undone in edits2-5 and core4-2: a temporary file is one document
from its first step to its rename, so what a scanner read of it would be served under the final name. The carry needs evidence that the cached version was whole.

| Evidence | Result |
|---|---|
| Another device wrote the next version | Kept. One device writes a temporary file |
| The renamed version has a document ID, as after a save by temporary file | Built and removed: 6 scenarios served a half-written file, so a plain rename sets that ID too |
| The renamed version has another file ID than the cached one | Failed in the same way, which led to the cause: `ReplaceFileID` gives the source's tombstone a new file ID and a document ID, and the carry also runs on that tombstone |
| The same, read from the destination, and only while that names the source in `moved_from` | Kept: a name that a save by temporary file has replaced is a document's. That covers the applications that save this way. An empty cached version is excluded, since a browser's placeholder is replaced like that |
| The cached version is no prefix of the renamed one | Not built. It would pass both open scripts, but a writer that fills in its header last, or a preallocated download, fails the comparison too, and would be served half-written |
| The file had an earlier name, as in the script of edits2-8 | Not built. A download with two temporary names sends the same requests; `fallback.txt` has that case |
| The cached version is old | Not built. So is a paused download |
| The next save emptied the file and wrote other bytes | Not built. It needs a field in the format, and a second attempt of a failed save does the same |
