# operator9-14: a killed import led to a needless conflict copy

- **Found by:** A model that tested the operator's tools and access control.
- **Symptom:** An untouched file got `survey (conflict import).dwg`, for which every later backup exited with 3.
- **Cause:** The killed run's put reached the index only after the next run had searched for it, and then counted as a user's save.
- **Fix:** An import of the same key from before the run's listing counts as the base. Cost: none measured.
- **Test:** `TestRunRightAfterAnInterruptedUpdateMakesNoCopy`, which failed without the fix, and `import/killed_import_makes_conflict_copy.py`, which fails only sometimes without it.
