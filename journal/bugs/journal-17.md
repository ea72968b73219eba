# journal-17: a power loss leaves a flushed part of a temporary file, which Linux renames over the document

- **Found by:** a model's reading of [the failed seeds](../failed-smb-seeds.md#the-rename-after-a-power-loss).
- **Showed as:** without a lease, a write after a flush was answered and lost with the power. The rename then succeeded.
- **Cause:** the record of unflushed writes was synced 50 ms late, and such a handle has no record of its own.
- **Fix:** the first write after a flush syncs that record, if Linux has created or overwritten the file through a handle that is not durable.
- **Cost:** one more sync after each flush of such a handle. It was not measured.
- **Test:** `TestRenameFailsAfterPowerLossInFlushedSaveWithoutLease`, which failed before.
