# bucket-3, bucket-27: a repeated backup chose the wrong version of an imported key

- **Found by:** a model tester of the bucket tools.
- **Symptom:** A multipart object was served with the first backup's bytes, and `import` brought back a deleted file.
- **Cause:** Without comparable ETags, readers and the importer took the oldest version for the copied one.
- **Fix:** Both use `SelectCopiedVersion`: the newest version up to `copy-complete`. Without that object it is the oldest that is not older than the imported one. A marker written by the first gateway was rejected, since it would come too late for copies that are already in use.
- **Tests:** `TestIncomparableETagSelectsTheVersionOfTheLastBackup`; `second_backup_serves_old_import.py`, `import_after_restore_undoes_delete.py`.
- **Cost and limits:** A repeated backup made with the earlier commands needs `copy-complete` before it is restored.
