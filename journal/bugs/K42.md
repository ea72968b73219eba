# K42: slow disk I/O under a lock stalls an office's feed (open)

- **Found by:** a model, [from the code](../reads-and-locks.md#locks). Another reproduced it.
- **Symptom:** While the allocation of a journal segment hangs and a client's mkdir waits for it, other offices' changes do not appear. The waiting save of a new file alone does not stop them.
- **Cause:** A transaction appends to the journal under a lock that feed batches wait for.
- **Fix:** None was tried.
- **Test:** `remaining/slow_segment_start_stalls_feed.py` is an expected failure. The slow reads of the local state have no script.
