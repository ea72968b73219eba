# edits2-5: an outage served a half-written file under a document's name

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** After `plan.dwg.part` was renamed onto the cached `plan.dwg`, an outage served what a scanner had read of the former.
- **Cause:** The second fix of [links1-6](links1-6.md).
- **Fix:** That fix was undone.
- **Test:** `outages/outage_serves_partial_temporary_file.py`, and "an outage does not serve a half-written file under the name that it was renamed to".
