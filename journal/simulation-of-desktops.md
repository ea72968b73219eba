# Simulating desktops

## Problem

Release `f44568d` passed 1,200,000 seeds and still lost edits to scanners, travelling users and colleagues. Its simulated users were too well behaved,
and the oracle excused what the product excused: any save over a colleague's, and any save after any read.

## Options

| Option | Verdict |
|---|---|
| A model that computes each verdict | It would repeat the product's heuristic, and its mistakes. Not built |
| One oracle that records who may replace what without a copy, and a second that only asks who wrote what | Chosen. The second needs no evidence: after collection, an edit must be readable unless its own author replaced it |
| Scripted pairs of races | The scenario tests have them. Most faults below needed three or more operations |

ACLs, streams and ordered changes only matter when they race their own kind, so a seed has all operations of such a theme or none.
Each protected document has principals of its own, so an ACL on another file shows by itself. In a third of the seeds handoff versions expire at once, which tests the *possibly overwritten* mark.

## Each check fails the old product

Failed seeds of 1,000 on the code of `f44568d`, with one group of checks at a time. Hidden updates and marks need calls that it lacks, so only mutations show that those checks can fail.

| Copies and turns | Retention | File IDs | ACLs | Streams | Order |
|---|---|---|---|---|---|
| 58 | 308 | 241 | 52 | 36 | 95 |

## What it found in the new code

| Seeds | Failed | Faults fixed afterwards |
|---|---|---|
| 10,000 | 16 | A pushed tombstone whose history named packs crashed the gateway; an undone delete displaced a later edit |
| 12,000 | 45 | Revocations lost across renames; a renamed save was left out of history, which hid who had replaced the version before it |
| 33,000 | 147 | A viewer's restored header counted as an edit once a tag followed it; the uploader spun without yielding behind a deferred put |
| Up to 42,000 (4 of 14 runs spun) | 92 | The two puts of a rename waited for each other for ever after a fence; a superseded save, and a file replaced by another device's rename, were not retained |
| 42,000 | 63 | A pending tag, stored alone, brought old data back; file IDs of new files that another site had renamed |
| 80,000 | 63 | A pending save granted again what another site had revoked since; releasing a lock published half an update after a rollback |

One fault was made by a fix: superseding leading tags dropped their prerequisite, the conflict copy. The next run found it.
The spinning seed stalled a whole run, because the scheduler only sees tasks that yield. A watchdog now names such a seed.

## What is still open

At `41f4e4e`, 910 of a million seeds fail. [The manual](../docs/testing.md#simulation) counts them by check. These are first diagnoses, from traces.

| Seeds | Cause |
|---|---|
| 22190 | A temporary file copies a DACL that only the local view ever had. The rename then counts as another file, and installs that stale DACL |
| 2516, 3704, 8850 | A revocation races renames of its file at two sites, or a rename and a replacement |
| 6134, 18156 | Pending swaps of names that hold one document resolve to one file ID in the local view |
| 42700, 71801, 112671 | A name is deleted and saved again while other names change, and its puts appear out of order with theirs |
| 117385 | A remote version arrives as a gateway with a backlog starts, and its name still waits behind the backlog |
| 137427 | A traveller's old record at another office continues a line of edits, and supersedes an unrelated copy |
| 819709, 960783 | Another author replaces or deletes a save that never becomes a head, and it is not retained. The cause is not known |

Most of those examined lie in the uploader's queues, where a merge decides on a whole queue and ordering then stores only a prefix, or in changes of two names.
Each fix removed one interleaving. The rate fell from 0.45% to 0.09% and stayed there, which speaks for replacing those two mechanisms.

## Where the oracle changed

| It was | Now |
|---|---|
| A new file counted as being created only once its open had returned | From the start of the open, which now syncs |
| Deleting an unread conflict copy, or discarding a backup under an unlisted name, needed a copy | They do not. Retention is still checked |
| A traveller's save had to follow its parent at a gateway that had not received the parent | The two are a race |
| Only an edit of a conflict copy's content could supersede it | So can a later save of that name by the same user without a load |
| Turns never made a copy | One may after the gateway served the editor an older version, since the next load then looks like a scanner's read |
| Every site showed a prefix of a client's changes | After a fence, a new file may be early. That is a stated limit |
| Directory times were equal at all sites | Each site derives them |

## Mutations

Any failure used to count. But two unrelated mutants failed the same order check at seed 353: an edit shifts the timing, and reveals whatever fault is left.
Each mutation now names the check that must fail. Six rules were found too rarely; five got a probe, and one a tag in mid-write.

"A delete stays void after the remote save is deleted" failed no seed in the minutes that it ran. Saves that lost are now superseded in the journal, which probably covers it.
Its place has the wider mutation "a delete yields to a remote save".
