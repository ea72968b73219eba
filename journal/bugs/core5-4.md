# core5-4: an ambiguous save of over 8 MiB that replaces its directory is neither compared nor reported

- **Found by:** A model tester of the core.
- **Symptom:** A stale editor beside a scanner swaps a package in, or recreates the directory. A file of 1 MB gets a copy by its content. One of 9 MB gets no copy and no report.
- **Cause:** `protectFormerFiles` in `vfs/replaced_directory.go` ignores `isComparisonDeferred`, and calls neither `scheduleReview` nor `markIfAmbiguous`.
- **Fix:** If the device had two versions, the former file is reported as possibly overwritten, and a deferred comparison gets a review.
- **Test:** `stale_saves/large_ambiguous_save_is_not_compared.py`.
- **Cost:** Offices that swap a package of incompressible files in turn get a report for each, as they do for plain saves ([K16](K16.md)). The new version has no mark.
