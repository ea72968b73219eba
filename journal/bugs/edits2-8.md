# edits2-8: an outage served a half-written file under a name that was never read

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** As in [edits2-5](edits2-5.md), where the destination had no cached version.
- **Cause:** A rename carries the version served to the new name.
- **Fix:** Not from a name that only adds an extension to the destination's, other than a backup's. The read then fails.
- **Test:** `edits2/outage_serves_partial_file_at_unread_name.py`.
- **Limits:** A temporary file with an unrelated, unknown name cannot be told from a renamed document.
- **Still open:** `test/regression/remaining/outage_serves_partial_file_of_unrelated_name.py` shows that limit, as an expected failure.
