# restart2-2: a handle with more than 16,384 separate ranges is not reclaimed

- **Found by:** a tester (a model).
- **Showed as:** after 17,000 scattered writes and a clean stop, the reclaim failed and the writes were a cut-off save. df049876 passes.
- **Cause:** each request encoded all ranges of the file, so a limit bounded them. See [the journaled state](../session-state.md#cost).
- **Fix:** the limit is gone. A write map keeps its encoding in chunks of up to 256 extents, and a request encodes only those that it has changed. A large state gets fewer checkpoints.
- **Cost:** each request still copies and compares the encoded state, about 5 bytes for each range. The state's version is 2.
- **Test:** `test/regression/run.py restart2-2`, which failed before, and `TestEncodingFollowsEachChangeOfManyExtents`.
- **Measured:** 100,000 scattered writes and a kill passed. On a busy machine a write took 0.9 ms at first, and up to 3.7 ms.
