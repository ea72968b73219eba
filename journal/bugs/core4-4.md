# core4-4: a revocation misses a cut-off site's rename and save

- **Found by:** a model tester of the area `core4`.
- **Cause:** That of [core3-3](core3-3.md).
- **Fix:** The same.
- **Tests:** `test/regression/run.py core4-4`.
