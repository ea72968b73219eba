# links1-4: one large put blocked all other saves

- **Found by** the model tester links1, as a regression.
- **Cause:** It filled the window of [storage-1](storage-1.md).
- **Fix:** A put counts for at most 1 MiB.
- **Test:** `large_put_blocks_small_saves.py`.
