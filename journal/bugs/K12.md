# K12: parallel reads could end before their data was durable

- **Found by:** A review of the code by a model.
- **Symptom:** After a crash and an outage, a file that had been read was unreadable.
- **Cause:** The cache was synced at the read of the last byte, which need not end last.
- **Fix:** It is also synced by the read that completes the file for its handle.
- **Test:** "a file that was read out of order stays readable after a crash" in `test/scenarios/testdata/fallback.txt`.
