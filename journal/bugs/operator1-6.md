# operator1-6: `gc --release` and `export` confused look-alike names

- **Found by:** a model tester of the operator's tools.
- **Symptom:** They selected the other file's history or content, and `export` wrote the stored name with its suffix.
- **Cause:** Only gateways translated spellings.
- **Fix:** Both use `SelectStoredName`, and walks give the names that users see.
- **Tests:** `TestReleaseSelectsOneOfTwoLookAlikeNames`, `TestExportTellsLookAlikeNamesApart`; `release_deletes_history_of_look_alike.py`.
