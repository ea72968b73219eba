# operator7-19: a rolled-back entry object was never repaired

Found by a model tester.

- **Symptom:** Each `verify --repair` had the same finding, and a backup had the old object.
- **Cause:** The finding planned no fence.
- **Fix:** It plans one, as for a delete marker.
- **Test:** `damage/repair_leaves_rolled_back_entry.py`, `TestRolledBackTombstoneIsRepaired`.
