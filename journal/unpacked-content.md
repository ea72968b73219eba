# Evidence from unpacked content

## Problem

A device that has saved one version and then loaded a colleague's may be editing either, so only content decides its next save. In a model's pilot, taking turns gave Blender 9 needless copies in 20 handoffs, and other applications a notice in three of four.

To see why, two processes of each real application took turns on a local file, with random additions, changes and deletions. Before each reload, the process also saved the same kind of edit without reloading. So each handoff has a current and a stale save of the same three versions.

**Packed bytes mislead.** Two saves by one user share that user's name, so they compress alike, and two saves by one Blender process share its addresses. The comparison took that for the older version. It also gave many stale saves their copy, for the same wrong reason.

## Design

`unpack` recognizes ZIP, gzip, Zstandard, compound and Blender files by signature, and removes what a format defines as written at each save. `conflict.CompareUnpacked` can only move a result towards the newer version, and only on evidence:

| The unpacked save | Result |
|---|---|
| holds every difference, by the existing comparison | Current |
| has nearly all 16-byte phrases that only the newer version has, and nearly none that only the older has | Current, with an unproven save in the auxiliary list |
| lacks or restores fewer phrases than one changed byte makes | A notice in place of a copy |
| anything else | What the packed bytes show, as before |

Blender and compound files never reach the first row, because what is left out of them could be an edit.

## Results

Three runs of 20 handoffs for each format, and more for Blender. The thresholds were chosen on the first run and tightened after the second. The third came after the last change. Each cell is before → after.

| Format | Turns | Needless copies | Notices | Unproven | Stale saves with a copy |
|---|---|---|---|---|---|
| Blender 3.4, plain and compressed | 160 | 134 → 3 | 26 → 13 | 144 | 160 → 160 |
| Blender, always adding the default cube | 40 | 20 → 0 | 20 → 0 | 40 | 40 → 0 |
| docx | 60 | 9 → 0 | 51 → 4 | 2 | 50 → 50 |
| xlsx | 60 | 5 → 1 | 55 → 11 | 15 | 24 → 24 |
| ods | 60 | 25 → 0 | 35 → 0 | 7 | 32 → 32 |
| odt | 60 | 37 → 7 | 23 → 37 | 16 | 41 → 41 |
| FreeCAD | 60 | 14 → 14 | 46 → 9 | 25 | 40 → 40 |
| doc | 60 | 15 → 15 | 43 → 43 | 0 | 37 → 37 |
| xls | 60 | 31 → 31 | 29 → 29 | 0 | 47 → 47 |
| GIMP's XCF, which is not unpacked | 60 | 0 | 51 | 0 | 44 |
| Text, by Vim | 60 | 0 | 5 | 0 | 56 |

LibreOffice wrote the office formats. On a share its lock file proves a save current, so those rows apply only without one.

- The 40 stale cubes lost their copy because both users had made the same edit: the scenes are equal. One stale docx save went from a notice to an unproven save, after a colleague's save that had no edit. No other stale save changed.
- The copies that remain are mostly of turns that undo or replace all of the colleague's change. A stale save can have the same content, and it got a copy before.
- Compound files gain nothing here, because each save rewrites their tables of offsets. LibreOffice 7.4 adds and removes one attribute of an odt's styles in turn.
- So the targets of no copy and one notice in ten are met for docx, ods, text and the pilot's Blender script, and missed for the rest.
- A comparison of three 0.9 MB Blender files went from 8 to 60 ms, and one of the office formats from under 1 to 2-7 ms.

| The pilot's scripts, one run each | Before | After |
|---|---|---|
| Blender's files, 20 handoffs: copies, notices | 9, 10 | 0, 0 |
| A ZIP document, 4 handoffs: notices | 3 | 0 |
| Four ways to resolve on the share: new copies | 0 | 0 |

## When it runs

An acknowledgement waits for 256 KiB unpacked, or for 64 MiB if the packed bytes would give a copy, which cannot be withdrawn. Otherwise the review unpacks, and **the notice now waits for that review**, which commits with the save. Before, a file over 8 MiB kept its notice whatever its content showed. The mark in its history still stays.
Members that are equal in all three archives are not read. One large comparison runs at a time.

## Options that were not taken

| Option | Why not |
|---|---|
| Letting unpacked content show the older version | It would give more stale saves a copy, and also each turn that undoes a colleague's change. Not built |
| Tolerating one value that both sides replaced | Built. It took xls from 8 needless copies in 20 to 2, and cost a stale doc save of the second run its copy |
| Voting by the bytes that side with each version | A user's name that returns outweighs a changed number. Not built |
| Clearing Blender's addresses by value alone | Built. Counters and session IDs left 16 to 32 phrases, as many as a moved object. The file's own catalog names those fields |
| Clearing them by the catalog alone | Built. 330 phrases of noise remained, so both are used |
| A Myers diff from a library | The one that was tried, `znkr.io/diff`, was not available. Phrases also ignore that FreeCAD renumbers its members |

## A copy for every ambiguous save

`directories.copy_ambiguous_saves` turns the verdict inside `Decide`. Such a save waits for the comparison, and a likely result is not enough. [The desktop matrix](conflict-verdicts.md) had 307 needless copies in 1,625 cells with that rule everywhere, so it is off by default.

## Other needless copies

| Bug | Rule |
|---|---|
| [notices-1](bugs/notices-1.md) | A repeated save that holds the changes of the device's last one is proven |
| [saves2-3](bugs/saves2-3.md), [operator5-8](bugs/operator5-8.md) | A device that never had a version of a name has no stale edit, so a file that is live elsewhere needs no copy |
| [limits-2](bugs/limits-2.md), [links3-8](bugs/links3-8.md) | A named stream's write ID comes from its bytes |
| GIMP: 9 copies for 10 saves | Its temporary name is unknown, so each save looked like another document. A file that is renamed while its creating handle is open was never one. A name pattern would have changed the apply function. The scenario with GLib's sequence went from 9 copies to 2 |
