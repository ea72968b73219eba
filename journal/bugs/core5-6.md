# core5-6: of three racing writes to one named stream, one ends in no file

- **Found by:** A model tester of the core.
- **Symptom:** Three offices write one stream in an outage, and two also edit the data. The second office merges its data with the stream of the first. The third then wins, and that merged version gets no copy.
- **Cause:** Probably `CoversCopy` in `replica/conflict_copy.go`, which compares only data IDs: the earlier copy has the same data and another stream.
- **Fix:** None yet.
- **Test:** `core5/third_site_discards_merged_stream.py`.
