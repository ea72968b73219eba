# K42: slow disk I/O under a lock stalls an office's feed

- **Found by:** a model, [from the code](../reads-and-locks.md#locks). Another reproduced it.
- **Symptom:** While the allocation of a journal segment hangs and a client's mkdir waits for it, other offices' changes do not appear. The waiting save of a new file alone does not stop them.
- **Cause:** A transaction appends to the journal under a lock that feed batches wait for.
- **Fix:** A background task allocates the next segment and the reserve. A segment that starts before that has ended goes without an allocation.
- **Tests:** `TestStalledAllocationDelaysNoRecord`, and `feed/slow_segment_start_stalls_feed.py`.
- **Limit:** A segment is still created or renamed under the lock, and the slow reads of the local state have no script.
- **Expected failure:** `feed/slow_segment_rename_stalls_feed.py`. A segment is named after its first frame, so the rename cannot be done in advance without a change of format.

## Built and not kept

The rename of a spare segment was moved out of the lock, and the script passed both times. Done in the sync, 33 of 200 flushed records did not survive the end of the process. Done in the flush, `TestEveryOperationFailsInTurn` read a zeroed payload: that build did not retry a failed rename, and an append can flush under the lock too. The second way may be workable.
