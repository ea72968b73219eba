# A load with edits

## Problem

The load saved only new content, which shares nothing with its last version. In 16 pairs of real drawings and models, consecutive versions differed by 0.4 to 40%, with a median of 4%.
So the deltas, the reuse of chunks and its check were on the path of nearly every real save, and of no measured one.

## Content

Any worker must check any version that it reads, without the files' contents in memory, and the history check needs a tree of versions.

| Option | Result |
|---|---|
| Derive each 16 KiB run from the last edit that drew it | A prototype. It has no insertions, so nothing moves, and a file under 16 KiB mostly does not change |
| Replay all edits from a seed in the header | Not built. The cost grows with the number of versions, and a branch needs its whole path in the header |
| A list of extents, which only the saver needs, and a checksum at the end | Chosen. A reader only hashes. After 4,000 edits a 1 MB file has under 2,000 extents |

The checksum cannot name the offset of a wrong byte. It also makes every save change the file's first and last bytes, as the header and directory of real formats do.

Insertions alone would multiply a popular file's size within a run, so each edit deletes as many bytes as the last one inserted.
That gives many versions the same size. The load pads a version so that a stat tells it from the last two. The history check pads it to a size of its own, since it takes equal listings for agreement.

## Sizes

An edited file keeps its size, and the most popular of 400 files gets 8% of the saves. With independent draws, a few files would decide the p99 of a run.
The files therefore share the quantiles of the distribution in random order, each in proportion to its saves.

## The floor

Over loopback a client reads several times faster than on a gigabit LAN. A floor that counted the LAN without slowing the client would flatter the result, so saves and probes are paced.
A paced write gives the changed bytes time to cross the links, and the floor deducts that too.

## First results

Release 5c889882, three `wan` sites, 7 saves/s for 60 s, one run each, on three cores of a busy machine:

| Load | p50, ms | p99, ms | The floor's p99, ms | Listed notices for each 100 saves | Messages for each 100 |
|---|---|---|---|---|---|
| New content | 246 | 590 | 272 | 56 | 2.9 |
| Edits | 272 | 2,122 | 262 | 51 | 3.3 |

Every notice is of a possibly overwritten version, although each editor reads the file just before it saves. The load has one user, whose messages are merged.
The rule is `both_loaded`: the session had read an earlier version too. In a later run of 7,335 saves it gave 3,527 of 3,535 ambiguous verdicts, and `program_uncertain` the rest.
The content never clears such a save, because each edit rewrites the header and the checksum, and so lacks two of the last version's changes. The rate therefore describes this content, and not every application.
The second run also failed, on [a delta that did not decode](bugs/delta-of-group.md).

`large-save` on the same release and cores:

| Case | First byte, s | Whole read (floor), s | Also |
|---|---|---|---|
| 1% of 20 MiB, three versions | 0.86 to 1.09 | 1.04 to 1.27 (0.35) | |
| 1% of 100 MiB, three versions | 1.19 to 1.82 | 2.10 to 2.73 (1.08) | |
| 1% of 20 MiB, bucket only | 7.05 | 7.23 (0.35) | The saver's site received 18.8 MiB |
| 96 MiB at 4 MiB/s, 20 Mbit/s down | 31.0 | 32.9 (16.4) | 143 MiB received; six opens got the old version; a listing took 14.6 s |
| 32 MiB at 4 MiB/s, 50 Mbit/s up, 33 siblings, header last | 6.25 | 6.54 (0.46) | |

An edit usually cost 1.5 to 2 times its changed bytes on each link. One version in six had 4 to 7 MiB more in both directions, which fits the padding of the transport's rate probes.

## Cost

After 1,000 edits, a file of 10 MB has 777 extents and one of 300 MB has 4,299. Their next edits take 29 and 121 µs to draw, and 15 and 86 kB to send to a worker, which generates 3 to 4 GB/s.
