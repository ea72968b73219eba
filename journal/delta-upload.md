# Delta upload and bulk transfer

## Problem

A 100 MiB model rewritten with 1% inserted should reach another site in 1 s with 3 MiB sent. From the
250 ms site the network alone takes about 550 ms (pack put, commit, fetch), which leaves little for
hashing 100 MiB. Backlogs and cold reads should fill the link without delaying small saves.

## Chunks

A gear hash with 64 KiB chunks finds boundaries at 2.5 GB/s, since it skips the first half of each chunk.
A Rabin chunker was not tried. An insertion costs about two chunks, so 64 KiB tolerates a dozen separate
insertions within 3 MiB, where 1 MiB chunks would tolerate one. A 10 GB file would have an 11 MB manifest,
so chunks grow with the offset, which, unlike the file's size, an append does not change.

The content hash is the hash of the chunk hashes, not of the bytes. An in-place edit therefore reads only
the chunks around it, even if the rest is not cached. A model test checks that the hash equals that of the
same bytes written afresh.

## Predicting chunks

Once a chunk matches the previous version, the next chunks are assumed to match too. They are read and hashed
by eight tasks with no boundary search, and kept as far as the hashes agree.

| Preparing the 100 MiB delta (busy machine, alternating) | Elapsed | Processor |
|---|---|---|
| Search, then hash in parallel | 140, 133, 135 ms | 179, 173, 172 ms |
| Predict | 85, 67, 88 ms | 143, 143, 145 ms |

The first measurement showed 250 to 340 ms for both. The benchmark's base entry was invalid, so every
round fell back to a full upload; 50 MB allocated per round gave it away.

## Hashing during the write

Prediction still left 100 MiB to read and hash after the acknowledgement. Now a task cuts and hashes a working copy in 4 MiB windows
behind the writer. Each chunk remembers the blob ranges it came from. Blobs are append-only, so it is valid exactly if the sealed content has
the same ranges there, whatever was overwritten or arrived out of order. The hashes are only in memory, and bounded.

| `bench --suites rewrite`, idle 8-core machine, five alternating rounds, s | Before | After |
|---|---|---|
| Acknowledgement until the far site shows the new size | 0.247 (0.239 to 0.271) | 0.218 (0.213 to 0.233) |
| Until go-smb2 has read the file there | 1.07 (1.05 to 1.19) | 1.08 (1.03 to 1.27) |
| The save itself | 0.54 (0.44 to 0.90) | 0.53 (0.52 to 0.87) |

It gains 29 ms, which the noise of the read hides. The expectation that hashing was the gap was wrong: of 1.07 s, 0.25 s is publication,
about 0.3 s the reader's fetch of the new chunks and 0.5 s the test client's serial read of a file that is already cached.
A second guess, that the outcome overtakes the pushed manifest and costs the reader another round trip, was wrong too: the store counted one
entry read per rewrite, the writer's.

## Starting after a restart

Uploads wait for the probe of the bucket's conditional puts, which made seven requests in a row. Three checks now run at once, and so do the deletions: four round trips.
In two traced restarts at 250 ms, the first save was then sent within 15 ms of its acknowledgement, because the probe had ended when the share opened.
Skipping the probe for a known bucket was rejected, since the store behind an address can change.

It does little for a gateway that started during a partition. From the heal to the first uploaded MiB took 2.9 and 4.4 s before, and 2.6 and 2.9 s after
(2 GiB, alternating), but 2.6, 4.2 and 6.8 s in later runs. Those figures turned out to time the first small save; [Streaming](streaming.md) has the trace. The earlier figure of 88.8% of the link
for a drain included this delay and a restart: while uploads run, 97 to 98% of the link is in use.

## Which packs may be reused

The first version took chunk locations from any cached manifest with the base's hash. That manifest can be
from an old version with equal bytes whose packs are collected, or from an upload that lost to equal bytes:
the new save would name a deleted pack. Fetching the base's own entry object first costs a round trip
(280 ms). It now runs beside the pack upload, and the save is prepared again if the two differ.

## Not built

- Putting a small delta in the entry object. It saves one round trip, but the next version cannot refer to
  another version's payload, so each save would send all earlier deltas again.

Streaming during a save and pushing a delta's pack were first rejected here, and [built later](streaming.md).

## The transfer window

Bulk requests share 32 MiB in flight per direction, twice the bandwidth-delay product of 500 Mbit/s at
250 ms, and shrink to 8 MiB while requests take over a second. Reads that a client waits for bypass it.
Admission was first-in, first-out. Then the huge files of a backlog all finish at the end, and the journal
frees nothing until the store holds a second copy of everything. The transfer with the fewest remaining
bytes now goes first.

The first 40 GiB drain over the capped link used 97% of it while small files were left, and about 91% with only large ones. Seven packs share the link, finish
together and then all wait for their answers. Uploads now get 48 MiB. On a busy machine, a 1,000 MiB file (16.8 s of the link) was visible 17.5 and 17.6 s after its first
write, against 19.9 and 19.2 s with 32 MiB. With the larger window and a 40 GiB backlog under `firm` load, the link was full, and that site's small saves had a warm p99 of 561 to 646 ms.
