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
| has edits beside those differences but none within one, and restores none of the 16-byte phrases that only the older version has | Current, with an unproven save in the auxiliary list |
| has an edit that could undo a change, near it or between the anchors around it, or anything else | What the packed bytes show, as before |

A Blender file reaches only the second row, because what is left out of it could be an edit.

## Results

Four runs of 20 handoffs for each format, and more for Blender. The fourth has no GIMP or Vim. The rules were loosened only before it, and tightened after it. Each cell is before → after.

| Format | Turns | Needless copies | Notices | Unproven | Stale saves with a copy |
|---|---|---|---|---|---|
| Blender 3.4, plain and compressed | 180 | 154 → 27 | 26 → 5 | 148 | 180 → 178 |
| Blender, always adding the default cube | 60 | 29 → 0 | 31 → 0 | 60 | 60 → 0 |
| docx | 80 | 9 → 0 | 71 → 7 | 1 | 69 → 69 |
| xlsx | 80 | 6 → 1 | 74 → 33 | 1 | 34 → 34 |
| ods | 80 | 38 → 1 | 42 → 1 | 6 | 42 → 42 |
| odt | 80 | 49 → 8 | 31 → 5 | 1 | 56 → 55 |
| FreeCAD | 80 | 15 → 15 | 65 → 47 | 6 | 51 → 51 |
| doc | 80 | 23 → 23 | 55 → 55 | 0 | 54 → 54 |
| xls | 80 | 45 → 45 | 35 → 35 | 0 | 66 → 66 |
| GIMP's XCF, which is not unpacked | 60 | 0 | 51 | 0 | 44 |
| Text, by Vim | 60 | 0 | 5 | 0 | 56 |

LibreOffice wrote the office formats. On a share its lock file proves a save current, so those rows apply only without one.

- 62 stale Blender saves lost their copy because both users had added the same default cube, so the scenes are equal. One stale docx save lost its notice and one odt save its copy, after a colleague had deleted an empty paragraph's text. All 64 get an unproven save. No other stale save changed.
- The Blender copies that were examined are of turns that undo the colleague's change, or add an object where the colleague deleted one. A stale save can have nearly the same content, and it got a copy before.
- A model's fuzzer made 5,668 stale saves of sheets with repetitive cells, two thirds of them with a change that both editors share. Before the rule about anchors, 250 lost their copy or notice or kept only an unproven save. With it, 2 kept only that, and 1 lost its copy: it equals the newer version with one cell inserted.
  That rule cost 7 Blender copies and 11 FreeCAD notices. Plain text is compared without it, as before.
- In those 2, the two diffs placed equal cells up to one cell apart, so no edit touched the change. An edit now counts as touching if it is within the length of either hunk, up to 256 bytes.
  Of 45,330 stale saves, half from seeds that were not looked at before, 21 then count as current, 3 of which had a copy. Each equals the newer version with one cell set, inserted or removed, so no content tells it from a turn. No other is downgraded.
  That came after the table above. It adds 1 copy and 8 notices to the table's 560 turns of FreeCAD and LibreOffice, and changed none of 40 new Blender turns.
- Compound files gain nothing here, because each save rewrites their summaries and tables of offsets.
- So the targets of no copy and one notice in ten are met for docx, text and the pilot's Blender script, and missed for the rest.
- A comparison of three 0.9 MB Blender files went from 8 to about 45 ms, and one of the office formats from about 1 to 2-10 ms.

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
| Counting phrases alone, with a tolerance of less than one changed byte | Built (6fd57d28), with 3 needless copies in 160 Blender turns. A model's review broke it: two users who convert a sheet alike share a large change, and a changed cell in repetitive XML has few phrases of its own |
| Leaving out a compound file's summary | Built in that commit. A colleague's change of only the title lost its copy |
| Tolerating one value that both sides replaced | Built. It took xls from 8 needless copies in 20 to 2, and cost a stale doc save its copy |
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
| GIMP: 9 copies for 10 saves | Its temporary name is unknown, so each save looked like another document. A file that is renamed while its creating handle is open was never one. A name pattern would have changed the apply function. The scenario with GLib's sequence went from 9 copies to 2, and two real GIMPs on the Linux kernel client left 2 in one run |
