# One client and the journal

## Problem

The journal's limits slowed and refused every writer alike, and one client could reach them with little or no unstored data.

| Cause | Fix |
|---|---|
| Each flush kept a record of its blob's checksums until the file was closed | A new record replaces the last ones unless they are over twice its size. 10,000 flushes never keep more than 42 |
| Each flush wrote the file's whole extent list | A record lists the ranges that differ from a parent record, and records of similar size merge. In the test, 2,000 commits of 4 pages write under 1% of the final list on average |
| An open file kept its blobs after they were stored | From 8 MiB, the working copy refers to the stored content and starts a new blob. The test grows a log to ten times the journal |
| Zeroing a range wrote zeros | An extent without bytes |
| A cut-off save stayed for 30 days | It moves to the bucket as a [draft](drafts.md). At format 1 it stays, because an old collector would delete its packs |
| Any large copy | Shares |

Writing the whole list every N flushes was the simpler option for extents. It costs the square root of the list per flush at best, and keeps N records; merging costs a logarithm of both.

With 16 KiB commits to a 128 MiB file for a minute, the gateway's writes per commit in the last 10 s were 909 KiB before, still rising, and 305 KiB after, flat (one run each).
The second figure includes uploading and caching a version every few seconds, which the old code did not do. A flush still copies the extent list in memory.

## Shares

| Option | Result |
|---|---|
| An equal share for each client | Not built. With 150 clients in an office, no large model would fit |
| A fixed reserve for small files | The old rule, at 80%. A colleague's 10 MiB drawing is not small |
| 90% of what the others leave | Chosen. One client can use 90%, a second 9% of the whole, and ordinary saves fit in the rest. It needs no setting |

The same formula applies to bytes, free disk space and records, and at 80% or 85% it paces the writer. A client is a device and a user, since several workstations can share an account.
What an earlier process wrote belongs to nobody, so a restart, like a new client GUID, gives a heavy writer 90% of the remainder again.
