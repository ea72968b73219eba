# saves4-3: a reader mixes a longer save in place with the old version

- **Found by:** a model tester of the area `saves4`.
- **Cause:** `recordWrite` takes any write that ends beyond the size for an append.
- **Fix:** None yet.
- **Tests:** `test/regression/run.py saves4-3`, an expected failure.
