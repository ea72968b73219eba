# content-1: replaced versions of pinned files filled the disk

- **Found by** a model tester of the cache.
- **Symptom:** Saves in a pinned directory grew the cache to twice `cache.max_size`, and saves then got `DISK_FULL` with an empty journal.
- **Cause:** A file of the pinned queue was examined again only when it reached the head, one file for each eviction. Until then it counted as not evictable.
- **Fix:** When an item loses its last pin, the index records its file. The next eviction, which every change of a pin requests, makes those files evictable that are at most half pinned. The same holds for the base of an edit that has been stored, but that record is only in memory.
- **Cost:** One scan of the pinned queue after such a change. df049876 ignores the new rows.
- **Limit:** A cache file that is more than half pinned stays whole.
- **Tests:** `TestReplacedPinnedContentLeavesTheCache`, with ten seeds, and `cache/saves_in_pinned_directory_exceed_cache_limit.py`.
