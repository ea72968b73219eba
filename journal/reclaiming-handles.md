# Reclaiming handles, and refusing lost ones

## Problem

A handle was durable only while it had handle caching, which it lost 100 ms after a write, and never across a restart. Linux and macOS reopen such a handle silently.
Five files guessed which reopen to refuse, with two wrappers of the vfs handle, a synced marker for each client, and rules for the AAPL context and for Linux. Each fix left a remainder ([K21](bugs/K21.md), [linux6-7](bugs/linux6-7.md)).

## Durability without handle caching

MS-SMB2 3.3.5.9.6 grants durability only with H. The clients whose source is public do not depend on that: Linux sends a reconnect for every handle, and macOS for each one whose CREATE response had the context (`smb2fs_reconnect_dur_handle`).
So an open is durable if it asked for H. smbtorture accepts that. **Whether Windows does is unknown.** If not, its application gets an error and the writes are a cut-off save.

A break of a disconnected lease used to abort its opens, so a colleague's thumbnailer ended a save. It is now announced at the reconnect. Only a request that cannot coexist with the handle ends it.
Waiting 5 s for every such handle was not built, because smbtorture's `durable-open` tests expect the second open to win.

## Across a restart

| Option | Result |
|---|---|
| A table of the SMB server's own, and a reopen by path and data ID | Not built. It would repeat the proof of completeness and the tracking of renames, and could not give a reader its older version |
| **An opaque record on the vfs handle** | Chosen. A restored handle is an ordinary disconnected open, so the reconnect has no second path |

Linux reopens a durable handle only when it next uses it, and sends no CLOSE for one that it has not reopened. An idle descriptor's save would be cut off. It reopens persistent handles at once
(`cifs_reopen_persistent_handles`), so clients that offer the POSIX extensions get continuous availability. [Others must not](leases-and-publication.md#second-design-no-answered-write-behind-handle-caching).

`linux_client/linux_writers_survive_fault.py` has a 128 MiB copy, a SQLite transaction and an idle descriptor. All go on with every byte right. In one run the share was back 0.2 s after a kill and 1.7 s after a takeover.

Its first version killed the gateway while the kernel was sending, and `cp` failed in all four trials. `__smb_send_rqst` turns the socket's error into `ECONNABORTED`, which Linux 6.1 does not retry. That case is the usual one for a copy that fills its link. [reclaim-1](bugs/reclaim-1.md) has its fix.

## Lost handles

One guard remains: the changes of an open that may continue a lost save fail, until it empties the file.

| Removed | Why it can go |
|---|---|
| A failed reconnect counted as the client's error | The kernel can still have cached writes (K21). The cost is one more error in the next open |
| A synced marker before each client's first write | One marker for each process says as much. Reconnects show their origin by the file ID, and other clients by `PreviousSessionId` |
| The rule for AAPL sessions, and the failure of the open itself | A Mac's handles are durable now, so it reconnects |
| Moving records between paths | They are indexed by cache key too |

A `nolease` mount asks for no durable handle and sends no file ID, so its guard is still a guess, and still recognizes Linux.

## What a session may continue

Two of those removals were wrong. Both assumed that a client which reopens by name also names its previous session, and macOS forgets it. That brought back
[K21](bugs/K21.md) and [pairs-2](bugs/pairs-2.md), which 9e351ba refused by a marker for each client and by the AAPL context.

The rule is now: **an open is guarded unless the gateway knows that its client has lost no writes to that file.** No single mechanism gives that knowledge, so there are four changes.

| Missing knowledge | Change | Rejected, without being built |
|---|---|---|
| Who was writing at a power loss | A session's first change waits for a synced marker, which its end removes. That is two syncs for each writing session; their time was not measured | Suspecting every client for 3 days. A sync for each record, which is one more in each save |
| Who has been at the peer | It is decided at logon. A session that is older than the split has not, and any other may have. The 10-minute suspicion is deleted | The AAPL context, which is a fingerprint |
| Which file a new name is ([linux6-7](bugs/linux6-7.md)) | A record has the file's ID, in the unused half of its time field. 9e351ba reads that as a far future time, so it expires such a record only by count | Guarding a new lease key at the old name too, which would fail a program's own retry |
| That the lost save was a rewrite ([clients6-14](bugs/clients6-14.md)) | A flag that outlasts the first error | Ending it only by emptying the file. A log that was opened with `>` and is continued with `>>` would fail for 3 days |

Costs and remainders:

- While a peer is silent, a program that logs on anew for each update in place, with `FILE_OPEN`, no lease and no load, fails each time. That used to end after 10 minutes.
- That log's appends still fail until its client reads or empties it, or another saves it ([resume-1](bugs/resume-1.md)). A client that reads the old file and then resumes its copy gets the mix, since that equals a deliberate append.
- A record that a power loss took, or that the peer has, has no flag. Only the first attempt to resume fails then.
- The one-minute `reopenWindow` remains a guess.
- [reclaim-1](bugs/reclaim-1.md) is not of this kind: no answered write is lost, and the program gets an error.
