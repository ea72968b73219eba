# Simulation speed

## Problem

A seed cost 55 to 80 ms of CPU, depending on the machine's load, so 1,000,000 seeds occupied 32 cores
for over half an hour. The goal was a cheaper seed with the same trace.

A seed makes about 14,000 task switches and 180,000 allocations, 14 MB in total. The profile is flat:
allocation 25%, stack growth 7%, protobuf decoding 7%, the timer heap 4%, and no function above about
3% by itself. Most of the rest is production code.

## Method

The machine (32 cores of an AMD EPYC) had other load, and one binary's cost varied by 25% either way
between runs. Differences below about 4% are therefore not established. All figures are milliseconds
of CPU per seed with `GOMAXPROCS=1`, from three methods:

- **Alternating:** 15 runs of 60 seeds per variant, in random order; mean and range.
- **Shared core:** the variants run at once on one core, and the same on two more cores. They see the
  same noise, but evict each other's cache lines. Only figures in one cell are comparable.
- **Full load:** 32 processes of 300 seeds, four per variant; the means of three trials.

## Changes in the repository

Each row adds one change to the row above. The `--trace` output of seeds 1 to 500 is identical before
and after.

| Change | Alternating | Shared core, before → after | Gain by itself |
|---|---|---|---|
| None | 54.2 (40.8 to 66.9) | | |
| Reuse coroutines across seeds | 53.9 (42.3 to 66.9) | 79.1 → 76.4 | 1 to 3% |
| Typed timer heap; timer inside its context; first waiter inside its event | 49.7 (41.1 to 57.9) | 76.4 → 72.5 | 5 to 8% |
| `kv.Memory` copies its tree only when it is shared | 47.4 (39.2 to 57.6) | 72.5 → 70.0 | 3 to 5% |

## Settings for long runs

These are not in the repository, because they depend on the machine or on the Go release.

| Setting | Before → after | Method | Gain by itself |
|---|---|---|---|
| `GODEBUG=gcshrinkstackoff=1`, so that pooled coroutines keep their stacks | 47.4 → 45.1; 72.5 → 67.2 | alternating; shared core | 5 to 7% |
| `MADV_HUGEPAGE` on the first 512 MiB of the heap | 45.1 → 44.2; 72.5 → 67.4 | alternating; shared core | 2 to 7% |
| A build overlay that prefetches a span's first page in the Go runtime's `mcache.refill` | 44.2 → 43.0; 59.2, 50.7, 55.8 → 51.0, 52.6, 47.7 | alternating; full load | 3 to 9% |
| `MADV_COLLAPSE` on the executable's code | 50.4 → 49.7 | full load | 1% |
| `GOGC=2500` instead of 1000 | 49.7 → 48.8 | full load | 2% |

With all changes and settings, a seed at full load went from 66.1, 56.5 and 63.5 ms to 50.7, 47.2 and
48.4 ms: 21% less.

## What did not help

| Attempt | Before → after | Method |
|---|---|---|
| Profile-guided optimization | 44.2 → 45.7; 49.7 → 51.9 | alternating; full load |
| `GOAMD64=v3` | 44.2 → 48.2 | alternating |
| `GOEXPERIMENT=sizespecializedmalloc` | 64.1 → 61.8; 49.7 → 50.0 | shared core; full load |
| `GOEXPERIMENT=nogreenteagc` | 64.1 → 63.2 | shared core |
| `GODEBUG=gcstoptheworld=2` | 57.7 → 66.5 | shared core |
| `GOGC=300`, for a heap that fits the L3 cache | 72.5 → 74.7 | shared core |
| Doubling the capacity of `memdisk` files | 70.0 → 72.2 | shared core |
| One struct instead of closures per store request | 72.2 → 71.9 | shared core |

Wrong guesses: zstd, disk cloning, hashing, log formatting and the invariants were expected to be
expensive. None of them is prominent in the profile.

## What is left

Allocation is still a quarter of the profile, spread over many callers. `memstore` allocates a cursor
for each lookup and formats an error for each missing key, and `feed.formatBatchKey` uses `fmt`: about
3% together.
