# operator1-2: `import` gave a users' directory a conflict name

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The key of a deleted file was written after a directory had taken its name.
- **Cause:** The update looked only at the file entry.
- **Fix:** The object gets the conflict name.
- **Tests:** `TestWrittenKeyDoesNotDisplaceADirectory`; `import_renames_directory_of_users.py`.
