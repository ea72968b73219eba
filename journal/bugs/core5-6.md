# core5-6: of three racing writes to one named stream, one ends in no file

- **Found by:** A model tester of the core.
- **Symptom:** Three offices write one stream in an outage, and two also edit the data. The second office merges its data with the stream of the first. The third then wins, and that merged version gets no copy.
- **Cause:** The copy of the second office's stream took its save ID as its data ID. That save had also written the data, so the copy stood for the merged version too (`CoversCopy`).
- **Fix:** Such a copy gets a data ID that is derived from the save ID (`AddStreamConflictCopy`).
- **Test:** `stream_conflicts.txt`, `streams/third_site_discards_merged_stream.py`.
- **Cost:** Two copies then have the same data and different streams.
- **Limit:** Format version 1 stores no data ID, so it is unchanged.
- **Not reproduced at format version 1:** Three upgraded offices raced in an outage, while a gateway of the first release kept the format. 72 files covered each office as the one that leaves the data unchanged, each order of the three writers, and both orders of the stream and data writes. Every write of the stream and of the data ended in a file, as at format version 3.
