# core4-5: backups of a hexadecimal name make a needless copy

- **Found by:** a model tester of the area `core4`.
- **Cause:** Not traced.
- **Fix:** None yet.
- **Tests:** `test/regression/run.py core4-5`, an expected failure.
