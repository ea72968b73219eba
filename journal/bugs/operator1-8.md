# operator1-8: `restore` did not undo an import

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A time between the write of a key and its import selected the new content.
- **Cause:** The version was dated by the object's `LastModified`.
- **Fix:** An update of a file is dated by its import.
- **Tests:** `TestHistoryDatesAnUpdateByItsImport`; `restore_does_not_undo_import.py`.
- **Cost and limits:** A new file keeps its object's time, which the apply function records for later imports.
