# operator1-8: `restore` did not undo an import

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A time between the write of a key and its import selected the new content.
- **Cause:** The version was dated by the object's `LastModified`.
- **Fix:** An update of a file is dated by its import.
- **Tests:** `TestHistoryDatesAnUpdateByItsImport`; `restore_does_not_undo_import.py`.
- **Second fix (operator2-3, from another model tester):** A new file kept its object's time, which later imports and copies of the bucket need, so `--delete-newer` kept it. An adoption now also has an `import_time`, which history prefers. Test: `delete_newer_keeps_imported_files.py`.
- **Cost and limits:** About 12 bytes per row. The field needs format version 3. The import that fills an empty share does not set it, so that no restore empties the share.
