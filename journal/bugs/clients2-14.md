# clients2-14: range queries exhaust memory

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** 1,600 queries of allocated ranges took 3 to 5.6 GiB.
- **Cause:** Each held 4 MiB outside every budget while it waited for the store.
- **Fix:** They share 64 MiB, and wait for it.
- **Tests:** `test/regression/run.py clients2-14`.
