# tools2-7: a renamed file had no `older` under its new name

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a rename, `.sitefs-versions` omitted the saves beyond the newest 2,000 under the new name.
- **Cause:** `findNextPage` in `history/older_versions.go` did not look at former names.
- **Fix:** The next page also continues each former name, with only the saves of this file.
- **Test:** `renamed_file_lacks_older_saves.py`.
