# Answered writes that survive a kill and a takeover

## The problem

A write was in memory, or in a blob file that nothing described, until its FLUSH or CLOSE. A kill dropped it. Linux returns from `close()` before it
sends CLOSE, and reopens files without telling the program, so closed writes were lost ([kill-1](bugs/kill-1.md)) and halves of two saves were mixed.
Samba kept all of them. The gateway had grown a set of guesses about which reopen to refuse, and a pair's takeover failed every save in progress.

## The log

Each change of a session appends one entry to the journal: the changed extents, and the checksums of the new bytes. The bytes go where a save needs them
anyway, to a journal payload or a blob file. One `pwrite` of the journal's buffer precedes the reply.

| Option | Why not, or why |
|---|---|
| Log the bytes, and keep the working copy as it was | Not built. It writes every byte twice |
| Call `Seal` for each write, without its sync | Not built. It costs time in the number of extents. Worse, a blob's record replaces the checksum of its last block, so after a power loss unsynced bytes would damage a flushed save |
| Call `Seal` once a second | Not built. It holds the copy's lock through the sync, and protects nothing in between |
| **Entries of their own kind, verified at recovery** | Another file's sync may make an entry durable before its bytes. Recovery reads those bytes and stops at the first wrong one, so it always finds a state that the file once had |

Half a second after a write, a task syncs the blob files without the copy's lock. It also appends a checkpoint once the log is longer than one, and
retires the older entries after that sync. A file of 7 pages that is rewritten 5,000 times keeps at most 128 records.

`BenchmarkWriteLog`, three runs with the two variants in turn, on 3 cores of a busy machine with ext4. Times are for the whole save, with its sync.

| File | Without the log, ms | With it, ms | Added to a write |
|---|---|---|---|
| 1 × 64 KiB | 0.60, 0.55, 0.67 | 0.66, 0.59, 0.77 | 38 µs, most of which the close paid before |
| 8 × 64 KiB | 0.98, 0.96, 0.87 | 1.10, 1.01, 1.18 | 21 µs |
| 64 × 4 KiB | 1.20, 1.00, 0.99 | 3.60, 2.87, 3.01 | 14 µs |
| 4,096 × 4 KiB | 46, 45, 43 | 75, 78, 72 | 7 µs |
| 64 × 1 MiB | 39, 37, 37 | 37, 42, 38 | Within the noise |

The third row is the worst. Each write of a small file is a payload with its own record, and after 32 of them the file moves to a blob, which costs two more syncs.
A limit of 256 gave 2.08, 2.31 and 1.79 ms. It stays at 32, because in an outage each record counts against `journal.max_records`.

Over SMB on loopback, with every process on those 3 cores, in turn with 9e351ba. This includes the write sessions.

| | 9e351ba | Now |
|---|---|---|
| Median 4 KiB write of a Python client, single gateway, µs | 517, 589, 491 | 541, 519, 587 |
| The same in a pair, where it now waits for the standby | 549, 658, 545 | 1,096, 840, 1,039 |
| `smbclient put` of 256 MiB, single gateway, MiB/s | 222, 396, 426 | 238, 451, 365 |
| The same in a pair | 134, 206, 251 | 123, 273, 205 |

## The proof

A client that goes on after a lost write closes a file with a hole. So a handle is reclaimed only within an *epoch*, and package `continuity` continues an
epoch only with proof.

- **Same boot** is not enough: a restored copy of the state directory has the same boot ID. So each run creates a file, and records its birth time, which no copy keeps.
  An inode number is often reused by the copy. A restore in place keeps the birth time, so an overwrite of the file counts too. The same evidence closes [restore-1](bugs/restore-1.md).
- **An orderly stop** must be superseded durably before the first write is answered, or a power loss would look like that stop.
- **A standby in session** seemed to be proof by itself. It is not: a primary that reaches neither its peer nor the store goes on alone, as P5 requires, while the standby takes over.
  Denying proof after every silent primary would fail the case that a pair exists for. So the isolated primary ends its epoch instead, and its reclaimable write handles fail.
  If the standby had announced that it lacks the store too, the roles are reversed: the primary keeps its handles, and the standby claims no proof.

## Rebuilding sessions

Recovery first derived each session from the bytes that differed from its base. That lost edits, so the [state is now journaled](session-state.md). Handles are reopened at the start,
before the feed is followed, so renames and remote saves reach them by the ordinary path, and abandoning one is an ordinary abort.

## What the tests found

| Test | Found |
|---|---|
| A kill and a power loss at every disk operation of the cache | A truncation deleted a blob file before the entry that made it unnecessary had left the journal's buffer |
| A kill after every request of 14 scripts, which must change no result | Two appenders got a conflict copy, twice: once as their unflushed rows were not merged again, and once when one's flush already had the other's rows |
| A kill after every journal frame of those requests | A named stream's flush was repeated as a conflict. And skipping the record of a closing handle, to save one append, made a needless copy |
| A model tester's random load of three devices on one file | About 20 conflict copies in 45 s, and SQLite rows that left the database for a copy. I had assumed that extents show what changed, but a stored version shares none with its predecessor, and a write that a colleague had read and replaced looked unsaved. Recovery now compares up to 256 MiB of cached bytes when several devices write, and the records say whose writes were read or flushed by others. The next run had 2 copies and 1 refused reclaim in 370 files |
| The same tester's scripts with one restart | Two lost saves and a reverted file, each from state that no record had: who wrote the flushed bytes, that a colleague's save had moved the file aside, and what a session had read. A session now repeats its own flush, and the records have the rest. With a kill after every step, one of two saves in place with flushed headers still survived only under the other's header, until [held versions](held-versions.md) were journaled |
| The Linux kernel client | A copy that is blocked in `sendmsg` when its connection is reset gets `ECONNABORTED`. The kernel repeats only requests that it has sent in full, whatever the server does |

With the fault in a copy's unanswered requests, a 128 MiB copy and a SQLite transaction on Linux 6.1 went on with every byte right. The share was back 0.3 s after a kill,
and 1.7 s after the kill of a pair's primary.

## Limits

- An image of the disk at block level keeps birth times. If it is restored in the same boot, or was taken of a stopped gateway, a client that returns within its timeout goes on without its later writes.
  So can one whose gateway's disk was mounted again in one boot, unless it has ext4, XFS or F2FS, or restored in one of the ways that [restore-1](bugs/restore-1.md) does not detect.
- A handle with a refused write is not reclaimed. A directory's named streams are not logged.
- Recovery publishes a hidden draft that no reclaimable handle continues, so other offices can see a database in mid-transaction, with its rollback journal.
