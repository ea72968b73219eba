# clients2-2: an open for attributes gave the size of a version that the outage did not serve

- **Found by:** A model tester of clients.
- **Symptom:** rclone succeeded with the previous version cut to the new size.
- **Cause:** The fix of [clients1-12](clients1-12.md) covered listings, but not a handle without data access.
- **Fix:** Both use `findFallback`.
- **Test:** `test/regression/outages/outage_stat_gives_unserved_size.py`.
