# K5: a record from another office erased the local one

- **Found by:** The simulation, seed 100557487.
- **Symptom:** A device had saved in two offices. Its save of the local version replaced the other with no mark.
- **Cause:** The other office's record named the current version and no earlier one, and outranked the local record.
- **Fix:** The device then counts as having both versions.
- **Test:** "a record from another office does not erase the device's version here" in `test/scenarios/testdata/kept_evidence.txt`.
