# Bytes that the bucket already has

## Problem

`sitefs-testbed bench --suites bytes` was written first. Before this work it gave, as a share of the compressed bytes (`trio`, one run): Save As with a 1% edit 96 to 98%,
a client's copy of a 65 MB tree 113%, 4 to 15 new files 253 to 303%, and a download of 100% for a server-side copy of an uncached file.

Each change by itself, bytes sent, `trio`, one run each, idle traffic subtracted:

| Change | Case | Before | After |
|---|---|---|---|
| Chunks of other large files | Save As, 20 MB; 2 MB | 96%; 98% | 2.4%; 8.8% |
| | Tree copy, about half of whose bytes are in small files | 113% | 54% |
| Small files as differences from other files, with the next row | Tree copy | 54% | 0.34% |
| | Save As, 500 kB | 98% | 2.9% |
| A chain names its puts in flight | 4, 8 and 15 new files | 253, 265, 303% | 101, 102, 101% |
| A relay checks the source | Server-side copy, received by the copying site | 100% | 0.012% |

Chunks alone miss the 3% for 2 MB, since one edit costs one or two chunks of 64 KiB. Sources therefore also serve as bases for the differences in packs.

## New files were sent three times

A save behind another is committed as a chain, which repeated up to four puts in flight, whole. That was designed for a `.bak`, whose put is only a header.
A commit now names a put that its session has carried by the nonce, and the sequencer waits for that put. A small message can overtake a large one, so it may wait for a put that it has not seen.
If the carrying commit ends undecided, the gateway sends the chain again, whole. Not chaining new files would have cost each a round trip.

## Finding the source

| Index | Result |
|---|---|
| On disk, from every cached chunk to its pack | Not built. A 3 TB cache has 48 million chunks, and a location is safe only while some version names it |
| On disk, sampled, to an entry version | Not built. It needs eviction, and its versions go stale |
| **In memory, sampled, filled by reads and saves** | Chosen. A copy follows a read of its source, which knows the current version. A restart between the two loses the gain |

A large file has a key for one chunk in eight. A file of up to 256 KiB is a single chunk, so an edit changes its only hash. Small files therefore have the least rolling hash of their first and of their last 2 KiB as keys.

The index adds nothing to the disk, and has 11.8 MiB when it is full of small files. It costs a new 64 KiB save 7 to 10 µs (`BenchmarkSourceIndex`). With and without it, alternating on a busy machine, saving and storing
64 KiB took 1,331 to 1,425 and 1,294 to 1,496 µs of processor time in seven runs each. The first three pairs suggested 3 to 7% more, and four in the opposite order did not.

## Safety

The first plan was to trust a cached manifest that had been fetched since the last acknowledgement, as deltas do. That is unsafe for a source, which nothing holds: the collector deletes its version, condemns
its packs, a save is accepted after that record, and the acknowledgement omits the packs. It would also make a complete, acknowledged save depend on packs that may be damaged.

So a save first holds the packs, and then a relay reads the version, compares its layout with the cached manifest, and hashes the chunks. On any failure the file is sent whole.
Without the check, seed 6 of the simulation stored an entry that named a deleted pack. The hold, the layout and the hashes each have a directed test and a mutation; no seed is known to need the hold.

The first version checked every occurrence of a used chunk. In a manifest that the gateway has just stored, one chunk object stands for all zeros, so a second sparse file had 1 TiB checked, in 8,192 requests that each decoded the manifest. `sparse_files_exhaust_memory.py` timed out once in CI and in one of four local runs, where a goroutine dump showed the upload waiting for the check. What makes such a file a source in only some runs is not known: four sparse files of 16 GiB to 1 TiB, saved one after another, did not stall. Each chunk is now checked once (`TestRepeatedChunkOfASourceIsCheckedOnce`: 599,966 of 600,000 bytes were checked before).
The check costs a large Save As one round trip, so a source must have half of the new chunks, or 16 MiB. Checking at the sequencer, behind an early commit, would hide that round trip, and was not built.
A small file's object is rebuilt whole and checked by its hash, so the collector is not involved. In both cases the client has written every byte, so it learns no content.

## Other offices

Large files were already fetched by chunk hash. A small file's difference is pushed to the users of its source. The reader still received 100% on `trio`, whose store has no latency, and 3% on `firm`.
The guess was that its read began during the 20 to 50 ms of decoding, so a reader now waits for that. Four runs of an instrumented build then gave 2.7 to 2.9%, but two of three runs of the final build still gave 100% on `trio`.
The push probably arrives after the outcome there; that was not established. An office that has the source but no subscription to it fetches a small file whole.

## Server-side copies

This was in df049876, and [was removed](bugs/journal-23.md).

The same check replaces the download, 64 MiB ahead, because clients copy 1 MiB at a time. If it fails, the source is read as before, which fails for damage.
The new file is uncached, like its source. A copy onto an existing or temporary name still downloads, since [an outage must not make a saved file unreadable](bugs/clients2-9.md).
A copy to an ordinary new name that is then renamed over a cached file is no longer covered by that, as a rename of any uncached file is not.

## A small `.bak` is still stored twice

| Design | Stored, 500 kB | Cost |
|---|---|---|
| Inline in both objects (kept) | 194% | About $3 for a million such saves and a month |
| The `.bak` refers to the document's previous version | Not built | A backup copies only current objects, so it would lose every `.bak` |
| Small files in packs, measured with `InlineBytes` of 64 KiB on `firm`, one run | 13% | An uncached open took 0.58 s instead of 0.30 s, and 8 new files appeared in 1.34 s instead of 0.93 s. The extra put costs $5 for a million saves |

The target of once is missed, and the `.bak` put still precedes the document's. Packs would be worth another look if a relay returned an entry object together with its packs.

## Result

`--profile firm --sites 3` at ecc2cdf5, three rounds with different data, on 4 cores of a busy machine. Median and range, in per cent:

| Case | Sent | Received by an office with the source | Target |
|---|---|---|---|
| Save As, 500 kB | 3.05 (2.25 to 3.08) | 2.98 (2.96 to 3.26) | 3 |
| Save As, 2 MB | 2.45 (2.40 to 2.89) | **7.3** (5.4 to 7.9) | 3 |
| Save As, 20 MB | 2.39 (2.30 to 2.55) | 1.92 (1.86 to 2.18) | 3 |
| Tree copy | 0.33 (0.32 to 0.33) | 0.27 (0.22 to 0.27) | 3 |
| 4, 8 and 15 new files | 102, 104, 101 (101 to 107) | 113, 102, 102 | 120 |
| Server-side copy | 0.07 (0.01 to 0.08) | 0.01, and as much at the copying site | nothing |

At 2 MB the reader fetches the one or two changed chunks whole, since the packs of a new name are not pushed to the users of its source.
The check makes that Save As slower: it opened after 0.77 s, against 0.46 s before (one run each, at 250 ms). 15 new files took 1.6 s in both.
The reader of a save with a `.bak` received 40 to 49% in these rounds, and 7% in a run without the tree copy before it. The other 55 kB were not identified.
