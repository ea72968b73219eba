# operator7-11: export omitted a listed unstored save silently

Found by a model tester.

- **Symptom:** It exited with 0 while `sitefs unstored` listed the save.
- **Cause:** It did not read the sites' lists.
- **Fix:** Each listed change under `--path` that neither the index nor a later status shows as stored is an `unstored` problem, with exit code 3. A site lists a change after 5 to 20 s, so younger ones go unreported.
- **Test:** `export/export_omits_listed_unstored_save.py`, `TestListedUnstoredSavesAreProblems`.
