# Conflict verdicts and load records

## Problem

In 18 of 41 modelled desktop behaviors a colleague's edit left the share with neither copy nor report, while offices that took turns collected both.
On [the desktop matrix](desktop-matrix.md), f44568d lost 829 edits, missed 198 copies and made 509 needless ones. One function both guessed what a client had edited and decided whether
the replaced content survived. Its [epochs](base-versions.md) made all saves of one office equal, and its bases belonged to one gateway, one directory ID and one address.

## Design

[Retention](retention.md) now keeps every version that another author replaced, so the guess decides only whether there is also a copy.
`conflict.ClassifySave`, `ClassifyDelete` and `ClassifyRead` are pure, and `vfs` gathers their facts. Epochs are gone: a record names a version's data, whose ID a tag does not change.
A load record has the key and the field numbers of the old base, so old state directories need no conversion.

## What each rule gains

Each row is one run of the 1,625 cells, with one change to the same build. No run lost an edit or made a needless report, because no rule affects retention.

| Change | Lost edits | Missing copies | Needless copies |
|---|---|---|---|
| None | 0 | 0 | 20 |
| Colleagues in one office never conflict | 0 | 153 | 20 |
| Records are not stored in the bucket | 0 | 81 | 20 |
| Records are inherited only at the same address | 0 | 54 | 20 |
| No copy without a record in the first 30 s | 0 | 27 | 17 |
| Records are not found through a directory's former path | 0 | 24 | 20 |
| A read after a notification is a load | 0 | 8 | 17 |
| Lock files are ignored | 0 | 4 | 12 |
| Any read is a load | 0 | 4 | 20 |
| Open handles are ignored | 0 | 2 | 20 |
| No review after the acknowledgement | 0 | 2 | 20 |
| Content never shows the older version | 0 | 0 | 20 |
| A load counts after the gateway served the older version | 0 | 0 | 20 |
| Rewriting a lock file renews it | 0 | 0 | 12 |
| Appends, pages and shared working copies are ordinary overwrites | 0 | 0 | 29 |
| Deleting a conflict copy is like any delete | 0 | 0 | 29 |
| Only equal content shows the newer version | 0 | 0 | 30 |
| A load is 15/16 of the file | 0 | 0 | 58 |
| Only known names are backups | 0 | 0 | 107 |
| Every ambiguous save makes a copy | 0 | 0 | 307 |
| No lines of edits | 0 | 0 | 335 |

Three rows look free or better, and were not taken:

- Content that shows the older version matters in cells that also accept a retained version. Of the cells that need no copy, 59 got a permitted one without the rule, and 129 to 146 in three runs with it.
- The served-version rule matters only for an application with neither handle nor lock file, whose cell also accepts a retained version. A scenario covers it.
- No application in the matrix rewrites its lock file while it runs. One that does makes the same requests as a restart after a crash, and a missing copy is the worse error.

The 20 were 8 from such overwritten lock files, 6 from unstored backups that raced in an outage, 3 from a blind save that also replaced a backup with an unknown name,
and 3 from an editor that reloads on notification and saves by deleting. The last were fixed afterwards, and so was the race for known backup names.
The matrix now permits the first 8. The other six, second copies of a backup with an unknown name, went with two rules that use the document ID:
a blind save that renames a colleague's version onto a backup of the same document (3), and two racing backups of one document (3).

## Records in the bucket

| Option | Verdict |
|---|---|
| In the change feed | Every office would apply every read, and snapshots would hold them. Not built |
| One object per user, merged by conditional put | One GET, but about 1 MB rewritten for each batch. Not built |
| One batch per site, for all its users | Fewest puts, but fetching one user needs an index or every batch. Not built |
| A ring of 32 batches per user and site | Chosen. Size is bounded without a scan or a compaction, and one listing finds what changed |

A site first made one put a second, which by calculation adds 0.14 puts to each save of `firm` and misses its 1.5. The interval now grows to 5 s with the users who wait, which adds 0.03.
With 150 busy users a record therefore waits 12.5 minutes instead of 2.5, still less than a journey. If it is late, the replaced version is retained and marked rather than copied.
The queue is in memory, because a durable one would add a write to every load. A crash then lost records, and a traveller a copy. So the gateway notes once a minute how far it has stored,
and a start scans its records for later ones.

Records stay keyed by directory ID, because a path would lose them at a rename. One more record per directory, written daily, maps its path to the IDs that it has had.

Two rules are stricter than "inherit the user's latest", because offices share accounts. A record from this office outranks another device's from elsewhere.
And another device's record from elsewhere may cause a copy but never prevents one.

## Not waiting

An acknowledgement never waits for the link. If the user's records are still being fetched, the save is judged without them and reviewed when they arrive.
That is safe only because the replaced version is retained, so its copy can be made late. The same goes for the comparison of an ambiguous save over 8 MiB, which turn-taking makes all day.
Its mark then stays even if the content would have cleared it. A save that would otherwise get a copy does wait for the comparison, for at most 3 s, because a copy cannot be withdrawn.

The comparison is a patience diff over at most about 16,000 content-defined chunks, trimmed to bytes. The old one compared sets of chunks, so two editors that re-encoded a file alike looked like one building on the other.
Now every changed range of the newer version must be intact. "Any range of the older is intact" was rejected for the other direction: a user name in a header returns at every turn.

## What a million seeds found

157 of the 910 failures at `41f4e4e` were verdicts or retention. Most had evidence that was derived late from state that a race, a restart or an eviction could change.

| Evidence was | Failure | It is now |
|---|---|---|
| Any first read binds a lock file | A scanner's read vouched for a version that arrived after the lock: 51 of 55 missing marks | Only a lock that is newer than the version |
| Saves of a line are ordered by time | A put raises a save's time, so a copy went back to an ancestor | The line ID counts the saves. A list of ancestors would have cost each index row 8 bytes a save |
| The device's record names its last save | It had loaded elsewhere, or on a lost disk, and superseded an unrelated copy | A line ends with the gateway's process, and at a connection over 15 s after a save. Ending it at every connection would give `smbclient` a copy per save |
| Kept and restored bytes, from the extents of two contents | After a restart or a promotion an append was an overwrite. The comparison also waited up to 100 ms for the store | The working copy's written ranges, its first small read, and the cache |
| The version under the tombstone | A remote version takes the name in mid-save | The removed version is remembered for a minute, whatever the temporary name |
| Two special cases keep the save that shows a handoff | Three orders of changes lost an edit | One pass over the reduced changes at the put |
| Reviews in memory, at most 4,096 | A restart dropped them | A record that commits with the save |

The first rule for racing backups, one source and one document, also matched two saves through `x.tmp`, and the next sweep found the missing copy.
The document must now still be at the source. Three classes were the oracle's: it did not know a save through an open handle as its author's, a scan after the handle's process had died,
or a file that a rename brought back in mid-save.

## Wrong guesses

- *Content renamed from the same name is a backup.* The simulation publishes drafts by renaming, and 16 of 2,000 seeds lost a copy even when the new draft had to be created within 15 s.
  A backup now needs a device that has loaded the file it backs up. One that writes `x.new` and renames it has not.
- *After the gateway serves an old version, the next load is a scanner's.* A load run made one needless copy in 1,400 saves, probably from a client that polled for the new version. A retry within 5 s now counts.
- *A save can be judged at its last step.* If it renames an unstored version aside, another office's version can take the name before that step, and the first was never checked: 2 of 4,000 seeds.
- *A version under any tombstone still counts.* Database journals and Git's lock files then conflict with their predecessors. It counts only if this save, or a colleague's in progress, removed it.
- *A discounted read leaves the line of edits certain.* If the read was a real reload, the next copy superseded one that it did not contain. Such a read now ends the line.
- *Records in the bucket make [lost-disk handling](lost-bases.md) unnecessary.* The last ones are never there, nor any from an older release. It stays, for devices without a record.

Git writes `COMMIT_EDITMSG` without reading it, exactly like a stale editor, so it is a disposable file.
