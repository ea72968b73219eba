# operator1-5: an abandoned join blocked `gc` for good

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `retire` did not know the site that `gc` waited for.
- **Cause:** A disk registers before its first status, and `retire` needed a status.
- **Fix:** `retire --force` accepts a site with a registered disk.
- **Tests:** `TestSiteThatNeverReportedAStatusCanBeRetired`; `abandoned_join_blocks_gc.py`.
