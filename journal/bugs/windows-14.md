# windows-14: an unrelated lock conflict ends a disconnected handle

- **Found by:** a tester (a model).
- **Showed as:** the reclaim failed, and an answered write became a cut-off save.
- **Cause:** a refused lock ended every disconnected handle that had any lock.
- **Fix:** it ends only those whose locks block it.
- **Test:** `open_files/unrelated_lock_conflict_ends_durable_handle.py`.
