# saves4-1: a deferred close publishes half an append

- **Found by:** a model tester of the area `saves4`.
- **Cause:** `hasOnlyAppends`, from the fix of [clients-4](clients-4.md), saves at the close of the older handle.
- **Fix:** None yet.
- **Tests:** `test/regression/run.py saves4-1`, an expected failure.
