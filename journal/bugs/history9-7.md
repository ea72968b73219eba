# history9-7: a file that was read or pinned after the loss of cached files was still not cached

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** Both files were unreadable in the next outage.
- **Cause:** A failed read dropped one chunk from the cache's index. The others stayed in it, so they were neither added again nor fetched for a pin.
- **Fix:** A failed read also drops the unreadable chunks beside it, and a start drops those of missing files (`slab/damage.go`).
- **Cost:** A start lists `cache/` and scans the cache's queues; the time was not measured.
- **Tests:** `TestContentIsCachedAgainAfterTheLossOfItsFiles`, which failed without the fix, and `damage/refetched_file_is_not_cached.py`.

## A pin of a corrupt file

- **Fix:** A cached item is read once when it first comes under a pin, and fetched again if it is damaged.
- **Cost:** That read. A restart, and the unchanged chunks of a new version, cause none.
- **Limit:** Damage to an item that is pinned already is found only by a read. `pin` can list a file as cached while that check runs.
- **Tests:** `TestPinFetchesDamagedItemsAgain` and `damage/pin_keeps_corrupt_cache_file.py`, which both failed without the fix.
