# limits-2: of two racing writes to one named stream, the earlier got no copy

- **Found by:** A model's review of the limits of the promises.
- **Symptom:** A comment or a resource fork that two offices wrote at once survived from only one, with no copy or report.
- **Cause:** The merge let the later write win.
- **Fix:** The later still wins, and the version with the earlier write becomes a conflict copy. Streams that operating systems write by themselves, such as `Zone.Identifier`, are exempt: merely opening a file in two offices would make copies.
- **Test:** `test/regression/streams/stream_race_gets_no_copy.py`, and `test/scenarios/testdata/stream_conflicts.txt`.
- **Later fix:** Two writes of equal bytes made a needless copy if the files differed elsewhere. A write ID now comes from the hash of the bytes: `streams/equal_stream_writes_make_needless_copy.py`. A stream that is open while the other write arrives is [clients3-4](clients3-4.md).
