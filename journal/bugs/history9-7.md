# history9-7: a file that was read or pinned after the loss of cached files was still not cached

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** Both files were unreadable in the next outage.
- **Cause:** A failed read dropped one chunk from the cache's index. The others stayed in it, so they were neither added again nor fetched for a pin.
- **Fix:** A failed read also drops the unreadable chunks beside it, and a start drops those of missing files (`slab/damage.go`).
- **Cost:** A start lists `cache/` and scans the cache's queues; the time was not measured.
- **Remains:** A pin does not notice a corrupt or truncated file until something reads it.
- **Tests:** `TestContentIsCachedAgainAfterTheLossOfItsFiles`, which failed without the fix, and `damage/refetched_file_is_not_cached.py`.
- **Expected failure:** `damage/pin_keeps_corrupt_cache_file.py` shows what remains.
