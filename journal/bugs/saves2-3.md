# saves2-3: a file kept by a rename of its directory gets a copy (open)

- **Found by:** A model tester of saves.
- **Symptom:** After `mv output revision1; mkdir output`, a new `output/sheet.pdf` gets a conflict copy of a colleague's unread `revision1/sheet.pdf`.
- **Cause:** A regression of the fix for conflicts-13. Up to that save, the requests equal those of a user who is about to delete the renamed directory.
- **Fix:** None was tried. The needless copy is kept, because the bug before it lost an edit.
- **Test:** The tester's `archived_directory_gets_copy.py`.
