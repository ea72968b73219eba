# operator11-2: a bulk result had one line for refused files of one name

- **Found by:** a model tester of the operator's tools.
- **Cause:** equal lines were merged, and a line has no directory.
- **Fix:** each refused choice has its own line.
- **Test:** `portal/bulk_result_merges_files_of_one_name.py`, which failed before.
