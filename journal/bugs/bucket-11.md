# bucket-11: one damaged old batch turned off `verify --repair`

- **Found by:** a model tester of the bucket tools.
- **Symptom:** Nothing but a snapshot was requested.
- **Cause:** Any feed finding was taken for an incomplete index.
- **Fix:** The other repairs are skipped only if the index did not reach the end of the feed, or differs from it.
- **Tests:** `TestVerifyRepairsEntryObjectsDespiteADamagedOldBatch`; `repair_disabled_by_old_batch.py`.
