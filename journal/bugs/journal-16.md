# journal-16: a late reopen continues a save without its lost writes (open)

- **Found by:** a model's review of [the rule](../reclaiming-handles.md#what-a-session-may-continue).
- **Symptom:** After a power loss or in a split, a client without durable handles reopens a file and writes the rest of its save. If it has read the file first, or began to write a minute ago, the file becomes a mix.
- **Cause:** Only the lost process knew of the first part. A load, and the end of `reopenWindow`, stand for a new save.
- **Tried and undone:** Neither a load nor the minute ended the guard. Every append of a new client in `pairs/silent_takeover_refuses_new_writers.py` then failed, and so did the first part of this bug's own save. The gateway gets the same requests in `pairs/silent_takeover_refuses_new_writers.py` and at the end of `TestReopenWithoutPreviousSessionFailsAfterAPowerLoss`, which both demand that the write succeeds.
- **Test:** `pairs/load_between_parts_permits_mixed_file.py`, an expected failure.
