# staff-4: in an outage, Deleted and Search were wrong and did not say why

- **Found by:** a model tester.
- **Showed as:** a file that had been deleted in the outage was listed as present, and was missing under Deleted.
- **Cause:** both read only stored changes.
- **Fix:** every page says so while the store is unreachable or the office lacks the feed of 10 s ago.
- **Cost:** none.
- **Test:** `portal/outage_lists.py`, which failed before.
