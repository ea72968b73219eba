# saves2-3: a file kept by a rename of its directory gets a copy

- **Found by:** A model tester of saves.
- **Symptom:** After `mv output revision1; mkdir output`, a new `output/sheet.pdf` gets a conflict copy of a colleague's unread `revision1/sheet.pdf`.
- **Cause:** A regression of the fix for conflicts-13. Up to that save, the requests equal those of a user who is about to delete the renamed directory.
- **Fix:** If the device never had a version of the file, the verdict waits until it deletes that file unread. The copy then goes to the new directory, since the old one is being deleted. A stale editor still gets its copy at once.
- **Cost:** That delete makes the copy even weeks later, while the record lasts. A delete from another computer makes none.
- **Test:** `directories/archived_directory_gets_copy.py`, and `kept_elsewhere.txt`.
