# handles5-4: after a cut-off overwrite, a rerun that writes its body first fails

- **Found by:** a model tester of the fixes.
- **Showed as:** WRITE and CLOSE failed in each attempt. A rerun that truncates works.
- **Cause:** its first write repeats the cut-off save at the end of the old file, as a resumed copy does, which the fix of clients6-14 refuses. An error was preferred to that mix.
- **Test:** `open_files/rerun_that_writes_body_first_is_refused.py`, an expected failure.
