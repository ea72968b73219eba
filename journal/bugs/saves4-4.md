# saves4-4: a remote rename and a crash undo a stream's delete

- **Found by:** a model tester of the area `saves4`.
- **Cause:** The pending delete is recorded under the name of the file.
- **Fix:** None yet.
- **Tests:** `test/regression/run.py saves4-4`, an expected failure.
