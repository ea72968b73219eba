# seeds-12: one save has two conflict copies (open)

- **Found by:** the simulation at 3f1a67f, seed 930019701. Not shown on real processes.
- **Cause:** Not traced.
- **Fix:** None tried.
- **Test:** `test/regression/run.py seeds-12`, an expected failure.
