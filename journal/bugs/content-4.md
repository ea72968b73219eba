# content-4: an unopened sparse file evicted another office's whole cache

- **Found by** the model tester of the cache.
- **Cause:** The limit for pushing one version counted compressed bytes, but the cache holds chunks uncompressed.
- **Fix:** A pack is announced with the uncompressed size of the version's packs so far.
- **Cost and limits:** A very compressible version is pushed less far. A gateway of df049876 still announces compressed sizes, and the saving office's own cache still takes every chunk.
- **Tests:** `TestPackOffsetsCountUncompressedBytes` and `cache/pushed_sparse_file_empties_other_cache.py`.
- **Expected failure for what remains:** `cache/saved_sparse_file_empties_own_cache.py`. 60 scattered blocks of 4 KiB evicted a 16 MiB cache of the saving office.
- **Second fix:** The saving office caches a chunk that is over half holes as speculative, so it is evicted first unless it is read. `TestSavedSparseFileKeepsTheCache` failed before, and is now an ordinary test.
  The cost is that a full cache drops such a file early. Zeros that a client has written are no holes, and take their full size.
