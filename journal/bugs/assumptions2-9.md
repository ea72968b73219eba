# assumptions2-9: a compound file holds a CLOSE

- **Found by:** A model tester of assumptions about libraries.
- **Symptom:** A save of a 4 MB compound file with 30,000 deeply nested streams took 28 to 43 s.
- **Cause:** Sorting built two paths for each comparison.
- **Fix:** Each path is built once, and a file whose paths exceed its size is not unpacked.
- **Test:** `test/regression/run.py assumptions2-9`.
