# clients3-10: a stale save that recreates a file after its own append gets no copy

- **Found by:** a model tester of the area `clients3`.
- **Cause:** Not traced.
- **Fix:** None of its own. The script passes with the fixes of [core3-1](core3-1.md), [clients3-8](clients3-8.md) and [saves3-6](saves3-6.md).
- **Tests:** `test/regression/run.py clients3-10`.
