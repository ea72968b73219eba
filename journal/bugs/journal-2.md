# journal-2: a save with no load record gets only a notice

- **Found by:** A model that reviewed the journal; a model tester reproduced it.
- **Symptom:** A save over another office's version that is over 30 s old gets a listed notice and no copy, if the device has no record of the file.
- **Cause:** A device that never had the file, as in Save As, edits no common version. One whose record has expired after 30 days looks the same.
- **Not fixed.** Longer records were not built: presence and the page for staff also rely on their lifetime.
- **Test:** `stale_saves/save_as_over_unread_edit_gets_no_copy.py`, an expected failure.
