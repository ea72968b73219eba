# clients2-2: an open for attributes gave the size of a version that the outage did not serve

- **Found by:** A model tester of clients.
- **Symptom:** rclone succeeded with the previous version cut to the new size.
- **Cause:** The fix of [clients1-12](clients1-12.md) covered listings, but not a handle without data access.
- **Fix:** Both use `findFallback`.
- **Test:** `test/regression/outages/outage_stat_gives_unserved_size.py`.
- **Test change:** Under load, its precondition failed twice. It had to cut the link within about 0.1 s, because socket buffers took the whole file whatever the download limit. It and `outage_backup_is_truncated.py` now slow the store meanwhile.
  Both pass with the cut 2 s late. This one fails without the fix, and the other with the gateway of 9e351ba.
