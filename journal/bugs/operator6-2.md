# operator6-2: the import of a rolled-back key erases the times of its history (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The second version of a key was imported and then deleted, and the first imported again. A restore to either import skips the file as expired. After `sitefs versions`, `--delete-newer` deletes it.
- **Cause:** `newVersion` derives the save ID from the version ID, so the third version repeats the first one's, and `timelineBuilder.add` joins them.
- **Test:** `operator6/restore_deletes_rolled_back_import.py`, an expected failure.
