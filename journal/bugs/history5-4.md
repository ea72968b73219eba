# history5-4: a lock takes a reader back before an append

- **Found by:** a tester (a model).
- **Showed as:** 800 rows became 400 after a shared lock, and a server-side copy from that handle failed.
- **Cause:** both used the opened version in place of the followed one.
- **Fix:** they use the followed one, and so does the rule for the handles of one client cache.
- **Test:** `open_files/lock_takes_reader_back_before_append.py` and `TestReaderThatFollowsLocksAndReconnectsKeepsOneVersion`.
