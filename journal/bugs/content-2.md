# content-2: eviction filled the disk

- **Found by** a model tester of the cache.
- **Symptom:** After a large pinned file was cropped, the free space fell to nothing, and every save was refused.
- **Cause:** Eviction copied the pinned part of a cache file without a check of the free space, and kept both the file and the partial copy when that failed.
- **Fix:** It copies only what fits in half of the free space. Otherwise the file stays as it is, and a later eviction examines it again. Reused items are dropped instead.
- **Not built:** Moving the file's end in steps and truncating it. The file is a link to a journal blob, which a mistake would damage.
- **Cost:** On such a disk the unneeded part stays until the pin ends or space is added.
- **Not changed:** The tester also saw a gateway with 0 free bytes fail to start. This cause of a full disk is gone, but not that failure.
- **Tests:** `TestEvictionLeavesTheFreeSpaceToSaves` and `cache/eviction_of_pinned_part_fills_disk.py`.
