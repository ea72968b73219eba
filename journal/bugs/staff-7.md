# staff-7: a notice goes to whoever settled a conflict

- **Found by:** A model tester of the page for staff.
- **Cause:** The notice named the user who had last changed the version in any way.
- **Fix:** It names the author of the data. Cost: none measured.
- **Test:** `test/regression/run.py staff-7`, which failed before.
