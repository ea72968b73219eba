# leads-20: a site could not read the conflict copy of its own save

- **Found by:** A model tester of earlier testers' leads.
- **Symptom:** The reply to a put was lost, another site made a conflict copy of that save, and an outage began. Reads of the copy failed.
- **Cause:** The cache learns the stored form of local content only when its put is confirmed.
- **Fix:** An open of an uncached conflict copy reads the pending save with the same save ID.
- **Test:** `test/regression/conflicts/own_conflict_copy_unreadable.py`.
