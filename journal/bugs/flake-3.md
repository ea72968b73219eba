# flake-3: the busy directory is sometimes not fresh within 30 s of an outage

- **Found by:** a model that audited the tests.
- **Showed as:** `TestBusyDirectoryIsFreshSoonAfterAnOutage` took 34 s once. 44 other runs took 19 to 28 s.
- **Cause:** the order of goroutines varies within one seed, and a change can wait for eight or more serial commits of 4 s. It is [K8](K8.md).
- **What remains:** no fix was tried, and the test is unchanged.
