# saves4-2: a rewrite mixes with a colleague's overwrite

- **Found by:** a model tester of the area `saves4`.
- **Cause:** `restartsLog`, from the fix of [clients4-1](clients4-1.md), admits a save at offset 0 between the truncation and the first write of another client.
- **Fix:** None yet.
- **Tests:** `test/regression/run.py saves4-2`, an expected failure.
