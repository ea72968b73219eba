# bucket-23: `verify --repair` skipped empty files and delete markers

- **Found by:** a model tester of the bucket tools.
- **Symptom:** Their findings stayed for good.
- **Cause:** The only repair was a report of damaged content.
- **Fix:** Where no cached content is needed, `verify` puts a fence itself. That covers damaged tombstones too.
- **Tests:** `TestVerifyRepairsEntryObjectsDespiteADamagedOldBatch`; `repair_skips_empty_files.py`.
- **Cost and limits:** At most 1,000 per run.
