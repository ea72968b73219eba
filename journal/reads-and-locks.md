# Reads, locks and the gateway's own load

## Problem

- One slow index read stopped the office. A reader held `Replica.mu` and `Index.mu` during its I/O, the next commit waited for it, and every other reader waited for that commit.
  At 55 million files most paths, and the path of every remote change, are read from disk.
- With 50 clients reading one 200 MB file from a 4-core gateway, a small save was acknowledged after 205 ms at p99.

## Locks

| Option | Verdict |
|---|---|
| An immutable snapshot of the whole view | Open nodes, aliases and local records change in a commit's effects, and would all need versions. Not built |
| A read that misses the cache ends, and is repeated after the I/O | Many callbacks have effects or ignore errors. Not built |
| An immutable index; callers fill the caches first; reads lock one directory | Chosen. A preload decides nothing, so a missed or outdated one is only slow |

A cache entry may be filled from an old state of the index unless its directory has changed since. Comparing positions alone would refuse every fill that takes longer than
the 30 ms between feed batches, which are the ones that matter. So 4,096 classes of directories each keep the position of their last change.
The same test validates cached pages of listings, so a repeated listing of 5,000 names takes 9.5 ms against f44568d's 17.1.

A stat and a cached read pay for the second, cached walk of their path with under 3% of their time, which is within the noise.
With 32 clients saving, reads that lock one directory instead of the replica raised the rate from 2,564 to 2,951 saves/s.

Rows by file ID are cached too. A listing reads three for each pending name, which was a fifth of a gateway's CPU time in an outage. The gain was not timed.

Still under a lock that feed batches wait for: the scans of load records at a first read or a save, lookups in a transaction of rows that its open did not read,
the expiry of records, and the start of a journal segment. Administrative reads still take `Replica.mu`.

## Large reads

Go's scheduler has no priorities, so each of a save's wake-ups queued behind 50 goroutines that each sign 1 MiB. A read beyond a file's first MiB now takes one of a few permits.
It ends after 5 ms, or when the connection is busy sending, so cold reads and slow clients hold none for long.

`bench --suites contention --duration 10s` on a quiet 32-core machine, one run each. Idle save-to-open p99 was 200 to 205 ms.

| Permits on 4 cores | Small save-to-open, p99, ms | Acknowledgement, p99, ms | One read of 200 MB, p50, s |
|---|---|---|---|
| No limit | 379 | 205 | 4.8 |
| 3 (chosen) | 209 | 28 | 5.8 |
| 2 | 203 | 12 | 8.4 |

Three permits still carry 1.7 GB/s, more than a 10 Gbit/s port. On one 8-core machine the readers saturate the measuring client, so that says nothing about the gateway.

Large writes need no permit: beside saves of 100 MiB, small ones were acknowledged within 8 to 11 ms at p99, and the large ones within 7 ms of their last write.
