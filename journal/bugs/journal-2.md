# journal-2: a save with no load record gets only a notice

- **Found by:** A model that reviewed the journal; a model tester reproduced it.
- **Symptom:** A save over another office's version that is over 30 s old gets a listed notice and no copy, if the device has no record of the file.
- **Cause:** A device that never had the file, as in Save As, edits no common version. One whose record has expired after 30 days looks the same.
- **Fix:** An expired record leaves a small one for 400 more days, which only the check of a save reads. A whole save over another version then gets a copy.
- **Cost:** One local row for each user and live file in that time, and a copy when that user replaces such a file on purpose without opening it. The rows were not measured.
- **Remains:** Save As gets a listed notice, which now reaches the author. So does a save in another office than that of the load, after the expiry or beyond 8,192 records.
- **Test:** `TestExpiredLoadRecordStillMakesACopy`, whose earlier form expected the notice. `stale_saves/save_as_over_unread_edit_gets_no_copy.py` is an expected failure.
- **Tried:** A copy for every save without a record. It fails "a blind save replaces a settled version" in `stale.txt`, which forbids the copy for Save As.
