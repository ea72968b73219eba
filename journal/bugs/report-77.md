# report-77: migrate drops one of two files with an equal 8.3 name

- **Found by:** a tester (a model).
- **Showed as:** one file arrived, with exit code 0.
- **Cause:** equal names in a listing were taken for one repeated entry.
- **Fix:** a name that is listed with several file IDs is a problem. Only one of the files can be opened by SMB.
- **Test:** `migration/migration_of_equal_mangled_names.py`.
