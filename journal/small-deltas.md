# Small files as differences

## Problem

A file of up to 1 MiB is inside its entry object, so each edit sent all of it to the sequencer, and again to each interested site. Egress is the largest item on the bill.

## Options

| Design | Result |
|---|---|
| Reuse the chunks of the previous version, as large files do | Not built. A file of up to 256 KiB is one chunk, and scattered edits touch every chunk of a larger one |
| Store differences in the bucket | Not built. A version would depend on its predecessors, for reads, collection and repair |
| Send a difference, and store the whole object | Chosen. No format changes, and the object's hash checks the result |

The difference is a Zstandard frame with the previous content as its dictionary. Bytes for a 1% edit, from the package's tests:

| File | Whole object | Default level | Better level (chosen) |
|---|---|---|---|
| 100 KiB of IFC-like text, every hundredth line changed | 31,216 | 600 | 630 |
| The same, 1,000 KiB | 307,370 | 6,450 | 4,949 |
| 100 KiB of random bytes with an insertion | 103,591 | 1,252 | 1,252 |
| The same, 1,000 KiB | 1,035,079 | 142,302 | 11,241 |

Between real gateways, an insertion of 6 kB into 600 kB took 9 to 12 kB on each link, heartbeats and feed included, in each of the six save styles.

## Cost

Encoding takes 3 ms at 64 KiB and 13 ms at 1 MiB, and 11 to 13 MB of memory, so a gateway encodes one save at a time and none of a backlog.
Four samples of the new content are first searched for in the old, which rejects a recompressed file in 19 to 450 µs.
The sequencer reads the previous object while the intent is appended: one more GET per edit.

## A cheaper encoder

Each edit built a new encoder of the better level, which made a small edit cost 1.8 to 2.3 times the CPU time of a new file. Encoders are now pooled, and the level follows the size of the base.
Bytes of the frame for the random file with an insertion, and the best of eight times with a reused encoder, on a loaded machine:

| Base, KiB | Fastest | Default | Better |
|---|---|---|---|
| 64 | **694; 0.16 ms** | 684; 0.35 ms | 684; 1.3 ms |
| 128 | **1,363; 0.25 ms** | 1,350; 0.40 ms | 1,350; 2.5 ms |
| 256 | 131,125; 0.47 ms | **2,676; 1.1 ms** | 2,676; 6.7 ms |
| 512 | 327,756; 1.2 ms | **5,325; 2.4 ms** | 5,325; 5.4 ms |
| 1,000 | 852,055; 2.2 ms | 141,428; 5.4 ms | **10,367; 23 ms** |

The text's frames at the chosen levels are at most 7% larger than at the better one. Pooling alone would have left the last column, since a new dictionary clears 8 MB of tables.
