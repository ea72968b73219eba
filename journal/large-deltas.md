# Large files as differences

## Problem

Only whole chunks of about 64 KiB were reused. In `bench --suites bytes`, 100 patched pages of 4 KiB cost 21 times their size on each link, and an edit of every hundredth line of a 20 MB text file cost 97% of its compressed size.

## Stored, or only on the link

| Design | Result |
|---|---|
| Store a difference against the previous version | Not built. A cold reader pays for the chain |
| Store a difference against the last whole version | Not built, but its size was measured with this encoder: 1.6, 5.5 and 10.0% of the file at the 1st, 5th and 10th scattered 1% edit. The collector, `verify`, `export`, repair and backups would have to follow bases |
| Send a difference; the relay rebuilds the pack and stores it whole | Chosen: 1.6, 2.4 and 1.6% for the same edits. No format changes, and the pack's hash checks the result |

The choice saves no storage, and nothing without a sequencer or relay, so the script of K64 still fails. An office that fetches a version, because it was not pushed, gets whole chunks.

## The encoder

Each new chunk is compared with the cached chunks at its position in the previous version. Zstandard with those as its dictionary was measured beside a greedy matcher (kB, and processor ms; one run):

| File | Matcher | Zstandard fastest | default | better |
|---|---|---|---|---|
| Blender scene | 42, 22 | 50, 58 | 44, 154 | 41, 478 |
| Renumbered STEP | 245, 37 | 474, 61 | 221, 123 | 131, 261 |
| SQLite | 63, 18 | 56, 51 | 49, 125 | 48, 401 |

## Results

Percent sent by the saving site, one round each on `trio`; the reading site received within a point of that.

| Edit | Whole chunks | Differences |
|---|---|---|
| Every hundredth line of 20 MB, of the compressed size | 96.5 | 3.0 |
| 100 random pages, of the change | 2,101 | 140 |
| SQLite, 200 updates and 50 inserts in 36 MB, of the changed pages | 930 | 14.5 |
| Blender, two objects edited in 17 MB; this and the rest are of the compressed size | 108 | 2.5 |
| FreeCAD STEP, 10 MB: 6 of 600 solids resized; one deleted, which renumbers | 7.5; 105 | 2.0; 22.5 |
| FreeCAD DXF, 2 MB: the same two edits | 34.5; 108 | 5.6; 56 |
| LibreOffice, a heading in a 5 MB `.docx` with images | 2.0 | 0.6 |
| LibreOffice, one row of a 2 MB `.xlsx` | 56 | 56 |
| FreeCAD's own ZIP format, 0.8 MB | 123 | 123 |

The applications' files were replayed with `--bytes-files`, SQLite's without its rollback journal. A deflated member differs from its first changed byte on, which no byte-level difference helps.

## Costs

- In eight of those nine replays, save-to-open was 13 to 180 ms longer with differences, on a lossless 500 Mbit/s link and a machine with a load average above 100. The relay reads the bases and compresses again, at 5 to 18 ms of processor time for each MB of changed chunks. It was not measured on `wan` or on a quiet machine.
- Preparing the scattered edit takes 384 to 406 ms of processor time instead of 310 to 356.
- Unrelated data over an existing file is searched with an exponential backoff. At 20 MiB the cost was within the noise. At 2 MiB it was 16.3 to 20.0 ms against 14.4 to 16.6, so wide searches now wait for a first match or three misses. That change was not measured again.

## Uploads after a kill

The record of an uploaded pack stayed in the journal's buffer until a save synced. It is now written at once and synced within 250 ms: in `TestUploadResumesAfterRestart`, a restart had repeated all 40 stored packs.
Between real processes, a kill during a 400 MiB upload repeated 78 and 106 MiB before, and 76, 27 and 95 MiB after, so the problem is not solved.
Up to 48 MiB are in flight. Two further causes are suspected but not traced: streamed packs have no record until `Prepare` adopts them, and the acknowledgement that follows each start makes it discard those streamed before.
With a 300 MiB save queued in a partition and killed half way, three runs repeated 102, 158 and 149 MiB, of which 55, 122 and 120 MiB were stored twice. That case has no baseline.

## Bases that are in no pack

The first edit of an imported file, and one that takes a file past 1 MiB, were sent whole: no manifest can name the base's bytes. Every file of a migrated firm is imported, so each paid that once.
The delta of a pack may now name an imported object or an entry object, which the relay reads; the pack's hash verifies the result. A small imported file is a base for the sequencer in the same way.
An older relay or sequencer declines, and the gateway sends the whole.

An imported object has no chunk hashes to realign by after a long insertion or removal. After a miss, the gateway cuts the cached base from the last match on, 16 times as far as it has missed. Cutting all of it first would cost a second pass over every large file.

| A 40 KiB insertion, in KiB sent (`uploads/first_edit_of_import_is_sent_whole.py`) | Before | After |
|---|---|---|
| Imported, 600 KiB | 644 | 41 |
| Imported, 12 MiB | 12,406 | 96 |
| From 1,014 KiB to over 1 MiB | 1,062 | 47 |

Each chunk still costs about 280 bytes of names, or 0.45% of the file, so an edit smaller than that sends more than twice its size. A file that shrinks to 1 MiB or less is sent whole.
