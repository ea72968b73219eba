# clients-20, storage-18: a named stream makes saves fail

- **Found by:** model testers of the areas `clients`, `storage`.
- **Symptom:** A file with a resource fork filled the journal. In an outage, an uncached file with a stream refused appends and truncations.
- **Cause:** Each change of the size read the streams and wrote them again.
- **Fix:** `MoveTail` shifts their extents.
- **Tests:** `TestScenarios/stream_resize`, and `test/regression/run.py clients-20 storage-18`.
