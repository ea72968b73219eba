# pairs-15: the standby evicted the base of an unstored edit

- **Found by** the model tester of pairs.
- **Cause:** A standby's cache does not read the journal.
- **Fix:** The primary sends each base as a pin, within half a second.
- **Test:** `TestStandbyKeepsTheBaseOfAnUnstoredEdit`.
