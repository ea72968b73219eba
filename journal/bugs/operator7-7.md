# operator7-7: the repair of an imported file acted as an edit

Found by a model tester.

- **Symptom:** It undid another office's unstored delete and rename, and took the name from its edit.
- **Cause:** The save of the cached bytes had a new data ID.
- **Fix:** It keeps the data ID and the author.
- **Test:** `damage/repair_of_import_undoes_changes.py`.
