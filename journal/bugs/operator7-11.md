# operator7-11: export omitted a listed unstored save silently

Found by a model tester.

- **Symptom:** It exited with 0 while `sitefs unstored` listed the save.
- **Cause:** It did not read the sites' lists.
- **Fix:** Each listed change under `--path` that neither the index nor a later status shows as stored is an `unstored` problem, with exit code 3. A site lists a change after 5 to 20 s, so younger ones go unreported.
- **Test:** `export/export_omits_listed_unstored_save.py`, `TestListedUnstoredSavesAreProblems`.
- **Second fix:** Export reads the lists again at its end, for the changes that preceded its start. Cost: one more request for each site. No test covers that second reading.
  **Still open:** an export that ends before the site has listed the save. Waiting would add up to 20 s to every export, and a cut-off site lists nothing. `export/short_export_omits_recent_save.py` is the expected failure.
- **Attempt, built and not kept:** export waited up to 20 s for each site's status to show that all earlier saves were stored, and otherwise reported the site. The script passed, in 22 s. Three tests of the exporter failed, among them `TestListedUnstoredSavesAreProblems`. A stopped gateway publishes no status, so by that rule every export after a shutdown would wait and exit with 3.
