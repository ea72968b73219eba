# flake-12: three tests drew faults without a seed

- **Found by:** a model that audited the tests.
- **Fix:** the faults of the feed's, the presence tracker's and the stand-in store's tests come from `platform/testseed`. A failure prints the seed, and `-fault-seed` repeats it.
- **Cost:** none.
- **What remains:** the order of goroutines, and of real processes, is not repeated.
