# saves3-8: one of two simultaneous overwrites is refused

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** 1 to 2% of such pairs got an error. A regression from [clients2-15](clients2-15.md).
- **Cause:** Both joined one working copy before either had emptied it.
- **Fix:** See [saves3-6](saves3-6.md).
- **Tests:** `test/regression/run.py saves3-8`.
