# history-5: two small writes made a stale device current

- **Found by:** A model tester of recorded histories.
- **Symptom:** A stale device stamped a header twice, and its full save then made no copy.
- **Cause:** A partial write made the load record name the new version.
- **Fix:** After a partial write or a rename, the record gives the verdict that it gave before (`keepEvidence`). Reads of unwritten ranges after a write now count as a load, so an application that stamps a file before it loads it makes no copy.
- **Test:** "partial writes do not make a stale device current", "a load counts after a write to the header" in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** A device that only appends to a colleague's file and later overwrites it gets one copy.
