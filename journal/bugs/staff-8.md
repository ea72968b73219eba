# staff-8: a notice downloads the wrong one of two saves in a second

- **Found by:** A model tester of the page for staff.
- **Cause:** A notice that stands for several saves identified its version by user and second.
- **Fix:** It records the save ID. Cost: 11 bytes for each notice.
- **Test:** `test/regression/run.py staff-8`, which failed before.
