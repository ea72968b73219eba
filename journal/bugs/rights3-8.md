# rights3-8: an imported file that macOS deleted while it was open opened after a grant

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** The new user read it through history.
- **Cause:** The delete of its temporary name is not stored, so history found no replacement.
- **Fix:** If the file is live nowhere, its last rename counts as that. Cost: none measured.
- **Test:** `access/history_opens_import_that_macos_deleted.py`, which the tester saw fail.
