# assumptions-1: an empty 200 response made `gc` delete live packs

- **Found by:** a model tester of the assumptions about S3.
- **Symptom:** One listing of `entries/` without a body ended the scan, and `gc` deleted the packs of ten current files.
- **Cause:** The SDK returns zero values for an empty or foreign body, and a missing `IsTruncated` was read as the last page.
- **Fix:** `s3store/response.go` takes a listing without `IsTruncated`, or a truncated one without a marker, for an unknown outcome, which is retried. `gc` also compares its scan with the index ([bucket-14](bucket-14.md)).
- **Tests:** `TestResponseWithoutItsResultHasAnUnknownOutcome`; `gc_deletes_live_packs_after_empty_listing.py`.
