# operator2-1, operator2-2: `import` undid revocations in a restored directory

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A written key brought back a restricted file that had left the restored directory, open to everyone. After that directory was renamed, a new key revived the deleted one with its old ACL.
- **Cause:** The importer searched for the file's tombstones only in the removed directory, and for the replacement only by its current name.
- **Fix:** It searches every directory that has had the path, and follows a replacement through its renames. If all replacements are removed, the last one counts.
- **Tests:** `import_opens_file_of_restored_directory.py`, `import_revives_directory_after_rename_of_replacement.py`.
