# seeds-10: offices that take turns get a needless conflict copy

- **Found by:** the simulation at bc7138a, seed 910076963, and seed 920012802 with `--pairs`. Not shown on real processes.
- **Cause:** Not traced.
- **Fix:** None tried.
- **Test:** `test/regression/run.py seeds-10`, an expected failure.
