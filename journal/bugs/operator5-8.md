# operator5-8: a rename onto a name that a colleague has vacated makes a needless copy

- **Found by:** A model tester of the operator's tools.
- **Symptom:** Bob renames Alice's file to a name and on to another. Within 30 s she puts a second file at the vacated name, and the first gets a conflict copy although it is still live.
- **Cause:** `conflict.GetReplaced` judges a save against a version that a colleague of the same office has renamed away, because that may be the first step of a save which then deletes it unchecked.
- **Fix:** The rename of a document makes no copy if its device has never had a version of the name, and the file is still live under an ordinary one. Saves move documents to any name ([core5-2](core5-2.md)), but such a save is judged at its own last step, and a stale editor has a record.
- **Test:** `renames/rename_onto_vacated_name_makes_copy.py`, and `kept_elsewhere.txt`.
