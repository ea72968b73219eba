# The local view and the uploader

## Problem

A gateway must show its own unstored saves, survive the loss of its index, reduce application save
sequences to one put, and resolve conflicts without ever leaving an edit under no name. The starting
design lists the rules but not the data structure.

## Decisions

**One journal record per pending change.** A change is a file version, a directory operation or a
report, with the IDs of the changes that must be stored first. Rewriting one (marking an attempt,
moving it to a conflict name, re-keying it after a directory merge) appends a new record with the same
ID and retires the old one. The alternative, one record per client operation plus progress records,
needs a lifetime rule for every pair of record kinds. With this form, replay is "last record per ID
wins", and the index holds nothing that cannot be rebuilt.

**Attribute and ACL changes are feed records, not puts.** The starting design puts them in the entry.
With inline content that re-uploads up to 1 MiB for each file of a recursive ACL change, and "both
apply" needs a merge at upload. As feed records with one stamp per field group they commute with saves
in the pure apply function and cost no request. The price: an entry object alone can carry an outdated
ACL, so readers of the bucket need the snapshot and the feed too.

**No ancestor list in entries.** Recognizing one's own put after a lost reply reads the key's
versions back to the generation seen at acknowledgement. Keeping 8 ancestors in the index would add
64 bytes to a budget of 218 per file, to save a request that only conflicts and lost replies make.

**The view switches to a remote version at once; the choice of an older cached version is made at
open.** Holding the old version in the view for up to 25 seconds would create stale editors for every
warm file.

**Arrival times come from feed positions.** "Arrived in the last 30 seconds" compares the entry's
sequence with the position that the gateway had 30 seconds ago. That needs no write per remote change
and no other machine's clock.

**Cycles are broken by age, not by graph search.** A blocked queue stores its displaced prefix after
one second if something waits for it. Prerequisites point to earlier changes, so the earliest blocked
change can always proceed.

**Temporary names are held for 2 seconds; other new content is never held.** Uploading `x.tmp` at its
close would cost three puts per save against a target of 1.5.

**A delete that a remote save has overtaken is void by derivation, not by a mark.** A mark would be a journal write on the
feed's path, which a full disk can refuse and a crash can separate from the index update, and existing journals have none.
The view and the uploader at first derived it separately, and disagreed in four faults. `void-deletes.md` has the first shared design, and `three-way-merge.md` the current one.

**A conflict copy polls for earlier names.** A wake-up at the earlier change's retirement misses its move to another
name, and the limit of 15 connected seconds would need a clock that outlives the task and stops in an outage. That is more state than the poll,
which only runs while one file has several copies pending.

## Wrong guesses, all found by the simulation or the history checker

| Guess | What happened | Now |
|---|---|---|
| A head with the same content hash as the base is as good as the base | Site A renames `a` to `b`, site B renames `b` back to `a`, and both tombstones apply: the file is under no name. A user who renames a conflict copy back loses it the same way | Only the save ID matches a base |
| A client's base can be the content hash | The same round trip hid a change from a stale editor | See `base-versions.md` |
| Any rename in one directory marks a backup | A plain rename's destination could be overwritten by another site with no copy | Only applications' backup names do |
| The indexed head is the head to conflict with | A site that is catching up copied versions that had been replaced since | One GET confirms the head first |
| A pending file with the same content can serve as the conflict copy | Its queue waited for the change that waited for it | Not reused if its queue has a tombstone |
| Taking the first free conflict name gives one copy | A site skipped a name that it was still claiming, and two sites stored one save twice (4 of 2,317 copies in a fault run) | A copy waits for earlier names and looks for its save again |
| A queue is one lineage | A remote save shows through a pending delete; an ACL change on it was put for ever | A queue is planned up to the first such break |
| A make is idempotent by directory ID | A late duplicate of a void make created the ID that had been merged | Makes apply once by operation ID |
