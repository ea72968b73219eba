# K43: an old disk image brings back a deleted conflict copy

- **Found by** the simulation, whose oracle excused it.
- **Cause:** A replayed save was searched for only in the history of its own name. One that had become a conflict copy is in the history of that copy.
- **Fix:** `countStoredAsCopy` also searches the site's conflict names that have changed since the save was accepted.
- **Regression:** The first version retired a queue up to any save that had a copy. The simulation showed that a stale editor copies a pending save, whose predecessors then missed the history. Now all replayed saves must be found.
- **Test:** `disk_loss.txt`, `TestCopyOfAPendingSaveDoesNotRetireEarlierSaves`, `damage/old_disk_restores_deleted_copy.py`.
- **Cost:** A few more reads for each name that is in a race after a restart.
- **Later fix:** Only conflict copies count towards the 32 versions, which bound the reads for a busy file. A user's edits of a copy count towards 1,024, as at the save's own name. `damage/old_disk_restores_often_edited_copy.py` passes.
- **Limit:** A save that the collector has deleted, or that is beyond those bounds, cannot be recognized and is kept again.
- **Expected failure for what remains:** `damage/old_disk_restores_collected_file.py`. A deleted conflict copy did not return in one run, in which `gc` retained it.
