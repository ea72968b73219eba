# operator7-5: 1,000 unrepairable files blocked every other repair

Found by a model tester.

- **Symptom:** Repeated runs of `verify --repair` and failed reads never repaired a cached file.
- **Cause:** Open reports counted against the limit of 1,000.
- **Fix:** The limit applies to the new reports of one run or pass, and `verify` says how many remain. Open reports have no bound now, and each gateway visits them once a second.
- **Test:** `damage/repair_starves_behind_unrepairable_files.py`, `TestOpenReportsDoNotBlockFurtherOnes`.
