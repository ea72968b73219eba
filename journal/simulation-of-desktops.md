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

## Sweeps

| Commit | Seeds run | Failed |
|---|---|---|
| `41f4e4e` | 1,000,000 | 910 |
| `f270f88` | 419,000 | at least 16 |
| `8e68d5e` | 1,084,411 | 25 |
| `19741cd` | 968,760 | 13 |
| `8c4ca3b` | 1,051,771 | 8 |
| `41fe884` | 1,000,000 | 9 |

Of the 910, 240 were [directory order](directory-order.md), 405 were file IDs and ACLs, and 157 were [verdicts or retention](conflict-verdicts.md).
The last round of fixes did not lower the rate: each removed one interleaving, and the next sweep found others.

## What is still open

[The manual](../docs/testing.md#simulation) lists the failures at `41fe884` by check. These are first diagnoses, from traces.

| Seeds | Cause |
|---|---|
| 100175017 | A put is chained behind a conflict copy whose put loses, and replaces the head before the copy is stored |
| 100504464 | A conflict copy is renamed onto the original name, and a pending save that relied on that copy replaces it |
| 100549900 | The conflict copy of a file with a temporary name, which was moved into a save's temporary directory, is never stored |
| 100773042 | A delete removes another site's 11 s old file without a copy |
| 100557487 | One user replaces an edit at another gateway, and it is not marked as possibly overwritten |
| 100428927 | A slow resolver repeats an embedded put over a tombstone that the collector has emptied, after the group was applied. A renamed file returns. `completeOrFence` should check again that the embedding outcome is still deferred |
| 100209851 | An attempted put of a tombstone stays pending. The cause is not known |
| 100191526, 100576642 | A cached file is unreadable in an outage. The cause is not known |

## Where the oracle changed

| It was | Now |
|---|---|
| A new file counted as being created only once its open had returned | From the start of the open, which now syncs |
| Deleting an unread conflict copy, or discarding a backup under an unlisted name, needed a copy | They do not. Retention is still checked |
| A traveller's save had to follow its parent at a gateway that had not received the parent | The two are a race |
| Only an edit of a conflict copy's content could supersede it | So can a later save of that name by the same user without a load |
| Turns never made a copy | One may after the gateway served the editor an older version, since the next load then looks like a scanner's read |
| Every site showed a prefix of a client's changes | The prefix must also never shrink. An exception for new files after a fence was withdrawn |
| A file that is flushed without end was stored within 8 s | A version from those 8 s is stored within 30 s more, while the flushes continue. In the sweep at 41fe884 they stopped meanwhile, which is a weaker check |
| The flush probes started at any time, and counted pauses | They wait for idle collectors, and a pause in mid-write does not count |
| An old disk could repeat a stored save only after the retention period | Also if the save was stored as a conflict copy, and its name was deleted since |
| A save on an old disk had to follow a parent that the disk lacked | The two are a race |
| Directory times were equal at all sites | Each site derives them |

## Mutations

Any failure used to count. But two unrelated mutants failed the same order check at seed 353: an edit shifts the timing, and reveals whatever fault is left.
Each mutation now names the check that must fail. Six rules were found too rarely; five got a probe, and one a tag in mid-write.

"A delete stays void after the remote save is deleted" failed no seed in the minutes that it ran. Saves that lost are now superseded in the journal, which probably covers it.
Its place has the wider mutation "a delete yields to a remote save".
