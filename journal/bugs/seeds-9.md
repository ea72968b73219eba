# seeds-9: a renamed file is under no name in the bucket

- **Found by:** the simulation with `--pairs` at bc7138a, seed 920001639. Not shown on real processes.
- **Symptom:** An office renames a file three times and another file onto its first new name, while two other offices rename and save those names. The second file's put replaces the first before that is stored under its last name.
  The seed stops there, so it does not show whether the file returns.
- **Cause:** Not traced.
- **Fix:** None tried.
- **Test:** `test/regression/run.py seeds-9`, an expected failure.
