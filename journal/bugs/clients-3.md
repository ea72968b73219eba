# clients-3: a closed Linux save is invisible to the next open

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A second machine read the old content, and updates under `flock` were lost.
- **Cause:** Linux defers CLOSE under handle caching, and the open broke only write caching.
- **Fix:** An open also breaks, and waits for, the handle caching of a lease with unflushed writes. That left 9 of 20 reads stale, because the reader's kernel reused a cached handle. So an open for writing also breaks the handle caching of read-only opens.
- **Tests:** `TestOpenWaitsForDeferredClose`, `TestOpenForWritingBreaksCachedReadHandle`, and `test/regression/run.py clients-3`.
- **Costs and limits:** Such opens wait for one more round trip, or for 35 s if the lease's client does not answer.
