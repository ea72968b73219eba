# saves7-3: a stale save beside another device's emptying gets no copy

- **Found by:** A model tester of saves.
- **Symptom:** Alice loads Carol's version and empties the file to save it. Bob, who has an older version, probes the header, and then empties and rewrites the file. Alice's save fails, and Carol's version gets no copy (B13, C28).
- **Cause:** `trackConsumedBase` in `vfs/load.go` takes the start of Alice's save for a consumed queue, and stays set when that save is cut off. There is no report. It is a regression since 5ca9c28.
- **Fix:** The change that caused it is undone, so [saves5-8](saves5-8.md) is open.
- **Test:** `test/regression/run.py saves7-3`.
