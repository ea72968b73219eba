# tools2-7: a renamed file has no `older` under its new name (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a rename, `.sitefs-versions` omits the saves beyond the newest 2,000 under the new name. They are listed under the old one.
- **Cause:** `findNextPage` in `history/older_versions.go` does not look at former names.
- **Fix:** None tried, for lack of time.
- **Test:** `renamed_file_lacks_older_saves.py`, expected to fail.
