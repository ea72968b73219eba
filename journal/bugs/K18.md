# K18: a traveller's late load record made no copy

- **Found by:** A calculation for busy offices.
- **Symptom:** A stale save in another office got only a mark if the record had not reached the bucket.
- **Cause:** A save was reviewed only against the records that were stored at that time.
- **Fix:** A save without any record is reviewed again after 30 minutes.
- **Test:** "a load record that is stored long after the save still makes its copy" in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** One local record for each such save. A record that is later still makes no copy, nor does one about a version that was unstored when it was replaced. `drain` does not wait for these reviews.
- **Regression:** a first version made `drain` wait for them (edits1-5).
- **Expected failure:** `test/regression/stale_saves/load_record_after_last_review_makes_no_copy.py` for a record that follows the last review.
- **Later fix:** A review that has found no record after 30 minutes is kept for 30 days, and runs again when a record of that user and file is imported. That needs the user to connect or save here again. Cost: one local record for each such save. Test: `TestLateLoadRecordMakesCopy`, `stale_saves/load_record_after_last_review_makes_no_copy.py`.
