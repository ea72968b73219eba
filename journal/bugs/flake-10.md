# flake-10: the test of memory estimates measured its simulated disk

- **Found by:** a full run of the checks under load.
- **Showed as:** `TestStateEstimatesCoverTheHeap/unflushed_files` exceeded its limit in 4 of 25 runs before this batch of fixes, and 8 of 25 after it.
- **Cause:** in a slow run the write logs reach the journal before the measurement, and the test's disks were in the heap.
- **Fix:** its site uses a temporary directory. The limit and the workload are the same, and 45 runs under that load took 5.7 to 6.7 MB of 9.2.
- **Cost:** none.
- **What remains:** the limits of bytes and resident memory in other tests were not examined.
