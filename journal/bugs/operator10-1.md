# operator10-1: `restore` missed saves that another office had just drained

- **Found by:** a model tester of the operator's tools.
- **Showed as:** exit code 0, and an encrypted file stayed.
- **Cause:** it read the local index, which can be 10 s behind the feed.
- **Fix:** it first appends a status, and so applies everything before that.
- **Cost:** one feed append for each restore.
- **Test:** `restore/restore_after_drain_misses_saves.py`, which failed before.
