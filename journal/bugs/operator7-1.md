# operator7-1: the run after an interrupted import undid deletes and renames

Found by a model tester.

- **Symptom:** A deleted file returned, and an edited one got a conflict copy.
- **Cause:** An update puts its entry and then publishes its `ImportedObject`. A later run recognized the put only while it was the head.
- **Fix:** For a changed key whose file has changed too, the importer searches the name's history for a later import of the key, and records it. That costs a listing and a few reads for each such key. If `gc` has deleted that version before the next run, the key is still imported again.
- **Test:** `import/resumed_import_undoes_rename_and_delete.py`, `TestRunsAfterInterruptedUpdatesKeepUsersChanges`.
- **Second fix:** The object of a collected tombstone still names the save that it removed. If that is the import of the key's current version, the run records it. Cost: one read for each changed key whose name is collected. `import/resumed_import_after_gc_undoes_delete.py` and `TestRunAfterAnInterruptedUpdateKeepsACollectedDelete` failed without it.
- **Open:** If a user has edited the file since, and `gc` has deleted the imported version, nothing names that version and the key is imported again, which loses nothing. `import/resumed_import_after_gc_undoes_edit_and_delete.py` is the expected failure.
