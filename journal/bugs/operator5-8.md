# operator5-8: a rename onto a name that a colleague has vacated makes a needless copy (open)

- **Found by:** A model tester of the operator's tools.
- **Symptom:** Bob renames Alice's file to a name and on to another. Within 30 s she puts a second file at the vacated name, and the first gets a conflict copy although it is still live.
- **Cause:** `conflict.GetReplaced` judges a save against a version that a colleague of the same office has renamed away, because that may be the first step of a save which then deletes it unchecked.
- **Fix:** None was tried. Saves move documents to any name ([core5-2](core5-2.md)), so exempting ordinary names would lose an edit.
- **Test:** `renames/rename_onto_vacated_name_makes_copy.py`, an expected failure.
