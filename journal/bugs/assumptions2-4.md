# assumptions2-4: migrate takes a filtered listing for a complete one

- **Found by:** a tester (a model).
- **Showed as:** with access-based enumeration, files were omitted and earlier copies deleted, with exit code 0.
- **Cause:** the share's flag was ignored.
- **Fix:** the flag is a problem, and withholds every deletion ([report-78](report-78.md)).
- **Test:** `migration/hidden_files_are_omitted_and_deleted.py`.
