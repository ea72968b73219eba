# rights3-7: imported content that a later import replaced opened when its directory moved

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** A user of the new parent read it through history.
- **Cause:** The importer recorded the new version's descriptor, which is empty in a directory without one.
- **Fix:** It records the resolved one. Cost: none measured.
- **Test:** `access/history_opens_reimported_content_after_move.py`, which the tester saw fail.
