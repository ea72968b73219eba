# limits-2: of two racing writes to one named stream, the earlier got no copy

- **Found by:** A model's review of the limits of the promises.
- **Symptom:** A comment or a resource fork that two offices wrote at once survived from only one, with no copy or report.
- **Cause:** The merge let the later write win.
- **Fix:** The later still wins, and the version with the earlier write becomes a conflict copy. Streams that operating systems write by themselves, such as `Zone.Identifier`, are exempt: merely opening a file in two offices would make copies.
- **Test:** `test/regression/streams/stream_race_gets_no_copy.py`, and `test/scenarios/testdata/stream_conflicts.txt`.
- **Cost and limits:** Two writes of equal bytes to one stream make a needless copy if the files differ elsewhere. A directory's streams, and a stream that is open while the other write arrives, are not covered.
- **Expected failure:** `streams/equal_stream_writes_make_needless_copy.py`, for the needless copy, and `streams/racing_directory_streams_lose_write.py` for a directory. The open stream is [clients3-4](clients3-4.md).
