# assumptions2-8: a backward step of the clock made the disk count as a copy

- **Found by** the model tester of assumptions.
- **Cause:** A journal file that was modified before its birth counted as restored, but a write after a backward step has such a time too. The gateway then served nobody in an outage.
- **Fix:** The file's change time must not precede its birth either. A write sets it with the modification time, whereas a restore leaves it at the present.
- **Tests:** `TestBackwardClockStepIsNoRestore` and `outages/clock_step_makes_disk_a_copy.py`.
