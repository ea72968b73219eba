# Saves that go on over another device's bytes

## Problem

[Write sessions](write-sessions.md) keep two saves apart until one device reads. The checker had no program that reads between a flush and the rest of its save.
With two such programs, 525 of 104,497 cases lost a closed save and 518 left a mix ([review-1](bugs/review-1.md)).
Another 1,001 were excused as mutual, although many of them had a closed save whole nowhere, and no report.

These requests are also those of a shared file: one device initializes all slots, another updates one, and the first reads and updates its own.
So the name must get a file server's result, and each device's content must be reported.

## Rules

1. From the merge that first replaces a session's bytes, its writes also go to a second buffer that has all of them. The buffer ends once the session has rewritten those bytes.
2. If the session has written after that, and has written over half of the file, its close reports that buffer as a cut-off save. So it does with the other devices' versions that those later writes have overwritten.
3. A read by a session that has written, and does not lock, skips a source of which it returns nothing, if that source is unflushed or would replace the session's bytes.
4. A clean session that a closed save has displaced merges that save like any other. A write in the name of the save's author reverts the bytes that only the session had.

Writes that locks order are exempt, so a database that locks has no second buffer.

## The checker

A lost save is now a violation in mutual cases too, unless both devices lock. A mix is accepted, as **reported mix**, only if a device has read another's bytes or size
between two of its own changes, and a version or a copy is reported. That is stricter for mutual cases. It also admits cases in which only one device has read, which
the former checker would have refused had it had such programs: the other device's blind write is the update of a slot.

## Steps

| Step | Violations in `saves` | With every flush published |
|---|---|---|
| Rules 1, 2 and 4, for merges by reads and appends | 160 | over 350 |
| Rule 3 for displacing sources, rule 1 for a flush's merge, and overwritten versions without a displacement | 0 | 22 |
| A flush also keeps the source that it overwrites. The checker counts a conflict copy as a report, which covers 7 | 0 | 0 |

The two programs changed the sample of three devices, which then showed two more faults. A logger followed a closed truncation onto a third device's unfinished overwrite.
An append with no size query took in half of a third device's save. The suite with a crash had 10 mixes in which a read of unchanged bytes took in an unflushed append, hence "unflushed" in rule 3.

Reporting every save that a flush splits duplicated the conflict copy of a split save. Leaving those to `keepSplitSave` lost 84 of 86,569 saves with every flush published,
until the session that overwrites the rest of such a save reported it.

Before that last step, all suites of the model ran with no violation. `saves` had 1,338 reported mixes in 104,497 cases, and `turns` 181 needless notices in 3,780.
On the real `vfs`, an earlier state had no violation in 4,000 sampled cases of the programs that read between writes.

## Options not taken

Both were reasoned, not run.

- **Never merge a source that replaces the session's bytes.** Both saves would be files, but a slot file would be split.
- **Report at each flush.** It would survive a crash, but make a cut-off save for each transaction of a file without locks.

## Costs and limits

- Rule 4 has a price. A save that flushes, reads a colleague's closed save and goes on used to end as two whole files. It now ends as a file server's mix, with both saves reported.
- A device without locks that has written over half of a shared file can get a needless report at its close. It gets no copy or error.
- The second buffer is not journaled. After a crash before the close, the unclosed save is not reported, and the colleague's is only in history.
- A device that writes at most half of the file gets no report of its own content. A session keeps at most four overwritten versions.
- Two devices that both lock and read are still taken for a database.
- Speed and memory were not measured.
