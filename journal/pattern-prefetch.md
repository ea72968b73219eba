# Prefetch from the pattern of misses

## Problem

Each uncached file cost a round trip. At 250 ms and 500 Mbit/s, 300 references took 80 s and a copy of 2,000 files 531 s. Their floors are 0.6 and 2.4 s.
A prototype that fetched siblings and trees was fast, but had no budget, and fetched 145 MB for 22 MB.

## Design

A miss is worth the bytes that the link carries meanwhile: 16 MB at 250 ms. Each session measures that latency, so a near office guesses less. There are three predictors.

- **Order:** after three files in the order of their listings, traverse depth first ahead of the reader. Its state is one cursor per level, so the size of the tree does not matter.
- **Density:** estimate a file's probability from the share read in its directory, the trees around it and its extension. Fetch it if probability times the worth of a miss exceeds its size.
  The *horizon* is how many more reads are expected per read so far. A tree's density omits its busiest branch, or a project and a library would make the whole volume look likely.
- **Ranges:** after five scattered misses in a file, each further one allows up to 64 MiB of it.

Without a relay the link has no priorities, so a window follows the delay of the prefetches themselves. Relays and the transport have no limit on concurrent requests. The S3 client keeps 256 idle connections, which became the engine's limit.

## Policies

`go test ./internal/replication/prefetch -run ComparePolicies -v -layouts 6` runs the real engine in virtual time, on a model of a first-in, first-out link of 270 ms and 500 Mbit/s.
Cells: median (worst) seconds over six generated layouts / wasted bytes per byte read. The mixed load has one each of the references, two copies, the document and the headers, and ten bursts of a few opens. It has no cached reads.

| Policy | References | Copy | Copy, files first | Mixed copy | Document | Model | Few opens | Headers | Mixed load |
|---|---|---|---|---|---|---|---|---|---|
| none | 81.6 (81.6) / 0.00 | 544.1 (544.1) / 0.00 | 544.1 (544.1) / 0.00 | 142.9 (151.1) / 0.00 | 105.8 (108.9) / 0.00 | 53.8 (54.6) / 0.00 | 2.2 (2.5) / 0.00 | 97.2 (100.0) / 0.00 | 1056.9 (1085.6) / 0.00 |
| siblings | 2.8 (3.0) / 0.00 | 64.4 (81.2) / 0.00 | 65.2 (81.5) / 0.00 | 29.0 (32.5) / 0.00 | 35.2 (37.0) / 4.86 | 10.2 (10.3) / 36.96 | 2.0 (2.3) / 9.75 | 64.1 (76.8) / 11.05 | 266.4 (273.6) / 2.14 |
| order | 81.6 (81.6) / 0.00 | 3.7 (3.8) / 0.02 | 4.2 (5.5) / 0.02 | 7.0 (7.5) / 0.02 | 105.8 (107.8) / 0.00 | 10.2 (10.3) / 36.96 | 2.2 (2.5) / 0.00 | 92.4 (93.5) / 0.02 | 370.9 (376.1) / 0.03 |
| density | 2.5 (2.5) / 0.00 | 6.0 (6.1) / 0.00 | 5.8 (6.1) / 0.00 | 10.9 (11.2) / 0.00 | 26.1 (28.6) / 6.77 | 10.2 (10.3) / 36.96 | 2.0 (2.3) / 1.86 | 83.7 (89.9) / 0.03 | 205.7 (214.7) / 2.11 |
| both, horizon 0.5 | 2.6 (3.1) / 0.00 | 3.6 (3.7) / 0.02 | 4.0 (4.9) / 0.02 | 6.9 (7.5) / 0.02 | 48.7 (54.4) / 1.74 | 10.2 (10.3) / 36.96 | 2.0 (2.3) / 1.54 | 86.4 (88.6) / 0.03 | 227.2 (239.1) / 0.58 |
| both, horizon 1 | 2.0 (2.3) / 0.00 | 3.7 (3.7) / 0.02 | 3.9 (4.9) / 0.02 | 6.8 (7.4) / 0.02 | 39.3 (42.8) / 2.79 | 10.2 (10.3) / 36.96 | 2.0 (2.3) / 3.51 | 84.3 (87.8) / 0.03 | 216.8 (226.0) / 0.93 |
| both, horizon 3 | 1.5 (1.7) / 0.00 | 3.7 (3.8) / 0.02 | 3.9 (4.9) / 0.02 | 6.5 (7.3) / 0.02 | 28.8 (31.7) / 5.11 | 10.2 (10.3) / 36.96 | 2.0 (2.3) / 9.25 | 83.4 (85.6) / 0.03 | 201.5 (205.3) / 1.84 |
| both, horizon 8 | 1.5 (1.7) / 0.00 | 3.7 (3.7) / 0.02 | 3.9 (4.9) / 0.02 | 6.8 (7.4) / 0.02 | 24.7 (27.5) / 6.77 | 10.2 (10.3) / 36.96 | 1.7 (2.4) / 18.80 | 83.4 (85.6) / 0.03 | 195.9 (202.1) / 2.74 |
| both, growing horizon (default) | 2.5 (2.5) / 0.00 | 3.7 (3.7) / 0.02 | 4.0 (4.9) / 0.02 | 6.9 (7.5) / 0.02 | 25.9 (28.6) / 6.69 | 10.2 (10.3) / 36.96 | 2.0 (2.3) / 1.86 | 83.4 (88.6) / 0.03 | 200.3 (208.7) / 2.12 |

- Siblings alone pay a round trip per directory, and fetch whole files for a thumbnailer. Order and density each miss a workload that the other serves.
- **Two targets conflict.** A quarter of the time for a never-opened document takes 6.7 wasted bytes per byte read, since nothing but the directory and the extension tells its references apart. That makes the mixed load waste 2.1, where the target is 1.
  A horizon of 1 meets that target, and takes 37% of the time. We chose the time. The site's budget enforces the other target only in the long run: waste exceeds the bytes read by at most 2 GiB.
- A fixed horizon of 8 wastes 19 bytes per byte for a few opens. Growing it after the sixth read cuts that to 1.9, and costs the references 1 s. On twelve layouts, growing by 0.25 or 0.5 from the second read wasted 4.2 and 8.2, against 2.9.
- No effect on the document (25.0 to 25.6 s): a delay target of 1.25 or 2 latencies instead of 1.5, and probabilities above 1.

## Real processes

One run each of `sitefs-testbed bench`, on ideal links, with all processes on three cores of a busy machine. The horizon then grew by 0.25 per read. The final rule is 0.1 s slower for the references in the replay.

| Suite | Cold | Warm | Read | Received |
|---|---|---|---|---|
| cold-references | 2.55 s | 0.56 s | 18.8 MiB | 19.0 MiB |
| cold-tree | 7.60 s | 2.92 s | 125 MiB | 127 MiB |
| cold-unknown | 31.1 s | 5.18 s | 213 MiB | 1,388 MiB |
| cold-model | 10.1 s | 0.12 s | 12.5 MiB | 479 MiB |
| One stray open | 0.26 s | | 0.098 MiB | 0.104 MiB |

The tree missed warm + 3 s in that run. Not measured: packet links, imported files, the kernel client, and the effect on the p99 of saves.

## Not built

- A read that joins a running prefetch keeps that request's low priority at the relay.
- A relay request for many objects. 256 requests of 64 KiB already cover the bandwidth-delay product.

## Limiting the waste

The sections above describe the first policy, which wasted 2.1 bytes per byte of the mixed load (review-4). We had taken the two targets for a fixed trade. But the document's time was that of the link: 1.7 GB take 27 s.
The predictions are ranked, so a limit on unread bytes keeps the best ones, and fetches them earlier than a low horizon does.

A fifth of the files exceed 1 MiB. They are the last to be predicted, and each miss of one costs two round trips. Their **manifests** have a few KiB, so the density predictor now ranks those too.

The same replay, as median seconds / wasted bytes per byte read. Without prefetching the document takes 105.8 s.

| Guesses stop at | Document, without manifests | Document | Mixed load |
|---|---|---|---|
| 192 MiB | 44.6 / 1.92 | 33.2 / 1.92 | 211.8 / 0.69 |
| 288 MiB | | 29.5 / 2.39 | 204.6 / 0.83 |
| **352 MiB (chosen)** | | 28.3 / 2.71 | 201.6 / 0.92 |
| 384 MiB | 35.3 / 2.87 | 27.4 / 2.87 | 200.1 / 0.97; 1.04 in the worst layout |
| 576 MiB | 29.3 / 3.81 | 25.5 / 3.81 | 199.6 / 1.25 |
| 1,536 MiB (before) | 26.0 / 6.70 | 25.1 / 6.68 | 196.3 / 2.10 |

- The limit was chosen on these layouts. `TestMixedLoadWastesNoMoreThanItReads` asserts the target on three others, and the document's test has its first limit of 1,611 MB again.
- **The document misses its quarter** in the replay: 28.3 s, against 26.5. A load that consists only of such documents still wastes the limit and the bytes read. A scattered model still wastes 37 bytes per byte.
- With manifests and the chosen limit, a fixed horizon of 1 gave 31.7 s / 2.61. No effect on the document (27.2 to 28.5 s): a prior weight of 0.5 or 2, a stronger prior for extensions, and a horizon of at most 2 or 4.
- `cold-unknown`, one run on four cores at a load average of 160: 24.5 s, warm 4.17 s, 774 MiB received for 215. It was 1,388 MiB for 213 on another layout.

Unread prefetches are now speculative, and so evicted first. [Reference lists](reference-lists.md) and [browsing](browsing.md) have their own files.
