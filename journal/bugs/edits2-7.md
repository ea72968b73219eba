# edits2-7: after a lost disk, a scan defeated the comparison of content

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** A stale save of text got only a [report](K16.md).
- **Cause:** The older version was no longer cached, and a save never waits for the bucket. An eviction had the same effect.
- **Fix:** The review that follows the acknowledgement fetches both versions, after an outage if need be. It finds the older in the name's history by its hash. If that record was lost too, it takes the predecessor.
- **Test:** `damage/scanned_text_after_lost_disk_gets_no_copy.py`, and three scenarios in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** An ambiguous save can download two versions. One of over 64 MiB, or one that takes over a minute, is not compared, and the save is only reported.
