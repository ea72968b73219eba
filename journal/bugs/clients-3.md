# clients-3: a closed Linux save is invisible to the next open

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A second machine read the old content, and updates under `flock` were lost.
- **Cause:** Linux defers CLOSE under handle caching, and the open broke only write caching.
- **Fix:** An open also breaks, and waits for, the handle caching of a lease with unflushed writes.
- **Tests:** `TestOpenWaitsForDeferredClose`, and `test/regression/run.py clients-3`.
- **Costs and limits:** Such an open waits for one more round trip if write caching had already ended.
