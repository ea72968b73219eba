# repairs2-3: a lock in mid-save mixes two saves

- **Found by:** a model tester of the area `repairs2`.
- **Symptom:** Half a save, a flush, a colleague's overwrite, a lock and the other half gave a mix. A regression from [stall2-3](stall2-3.md).
- **Cause:** The lock alone moved the handle to the colleague's data.
- **Fix:** Only a read after the lock does. A database reads before it writes.
- **Tests:** `TestLockInMidSaveKeepsOwnCopy`.
- **Costs and limits:** A writer that locks and appends without reading stays in its own copy, and gets a conflict copy. A save that locks and reads in its middle can still mix.
