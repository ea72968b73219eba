# operator10-14: without its work directory, `export --delete` keeps deleted files

- **Found by:** a model tester of the operator's tools.
- **Showed as:** exit code 0, and a file that was deleted since the last run stayed.
- **Cause:** only the records say which files an export wrote. Any other file in the destination may be another tool's.
- **Tried:** nothing was built.
- **Test:** `export/export_without_work_directory_keeps_deleted.py`, an expected failure.
