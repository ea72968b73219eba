# How saves and cached content are laid out on disk

## Problem

A gateway sees 64 KiB saves by the thousand, 4-byte edits of 10 GB files, logs flushed after each line,
sparse files, and a 3 TB cache. A file per save costs a creation and two syncs. A file per chunk means
48 million files, and an in-memory index of them grows with the cache.

## Saves: extents over append-only blobs

Written bytes are appended to a blob, whatever their offset. A save is a list of extents over blobs,
stored content and zeros. Sealed states are immutable without copying, an edit neither copies nor fetches
its base, and one running CRC per 16 KiB suffices. A blob of up to 1 MiB becomes a journal payload.

The cost is garbage under repeated overwrites. A working copy moves its live bytes once its blob exceeds
twice the file's size plus 64 MiB. A flush after each line would add one extent per flush and make Seal
quadratic, so after 32 payloads the copy switches to a file, where appends merge.

## Cache: chunks in large files, index in Pebble

Chunks are appended to 64 MiB files. A stored save's blob file is hard-linked into the cache if more than
half of it is new chunks; otherwise (a delta) the new chunks are copied. Eviction takes whole files from a
probation and a protected queue, and carries pinned chunks, and chunks read again after a minute, forward.
Exact LRU was rejected: it needs an index write per read, and one scan flushes it. The limit of this policy
is that a file read only once has no more protection than the scan.

## Measurements

`go test ./internal/storage/cache -run - -bench .` on a 32-core machine under a load average above 100, so the
table gives processor time; three alternating runs each.

| Change, by itself | Benchmark | Before | After |
|---|---|---|---|
| Recycle write and hash buffers | save, hash and cache 64 KiB | 1,224, 1,137, 1,133 µs; 273 KB allocated | 794, 783, 748 µs; 79 KB |
| No second SHA-256 when a save enters the cache | the same | 794, 783, 748 µs | 750, 723, 693 µs |
| Start write-back in another task | save 100 MiB, elapsed | 73, 116, 103 ms | 132, 83, 113 ms |

The last change shows no gain within that noise. It stays because it takes a blocking system call
out of the lock that serializes a file's writes; it needs measuring on a quiet machine.

A cached read costs 9.7 µs for 4 KiB and 187 µs for 1 MiB. In a profile of the latter, `pread` is 51%, the
CRC 34% and the index 14%. SHA-256 on each read would have added about 700 µs per MiB.

## Start-up with 3 TiB cached

The first start took 14 s against 1.6 s with a small cache. The first guess, that the cache's one write at
open stalled behind compactions, was wrong: without the write it took 13.8 s, and log lines put 10.6 s inside
Pebble's own open. Starts right after that took 2.8 to 4.1 s, and 1.8 to 2.1 s once the gateway had compacted
for a minute. So the cost follows the compaction backlog of the synthetic fill (400,000 keys/s, where a
500 Mbit/s link adds 1,000), not the cache's size.

A start also verified the last 8 MiB of eight cache files, in case a power loss had taken bytes that the index lists. The state record now carries a mark that every file is synced. It is written
with each sync that no commit has overtaken, and the next commit drops it in the same batch as its items. So a start after a clean stop, or after a kill of an idle gateway, reads no cache file. A test counts those reads.

Measured again with the 49,152 synthetic files in the cache directory (busy machine, tmpfs): 1.6 s and 100 MiB with a small cache; with 3 TiB, 18.8 s right after the fill, then 3.0 and 1.9 s, and 152 MiB.

## Eviction on a nearly full disk

An eviction that a write forced removed a file before the pinned items copied out of it were synced, because its other caller may hold a lock and must not wait. A write now syncs. The other caller
stops at the first file with items to move, and leaves it to the background task.
