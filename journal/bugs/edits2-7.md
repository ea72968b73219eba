# edits2-7: after a lost disk, a scan defeats the comparison of content (open)

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** A stale save of text gets only a [report](K16.md).
- **Cause:** Not traced. The older version is probably no longer cached, and a save never waits for the bucket.
- **Fix:** None was tried.
- **Test:** `edits2/scanned_text_after_lost_disk_gets_no_copy.py`, an expected failure.
