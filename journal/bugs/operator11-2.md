# operator11-2: a bulk result has one line for refused files of one name

- **Found by:** a model tester of the page for staff, in Chromium.
- **Showed as:** Seven choices were refused, and the result had six lines: `one/same.txt` and `two/same.txt` shared one.
- **Cause:** `resolveConflicts` removes repeated lines, and since [staff-11](staff-11.md) a line has the name without its directory.
- **Test:** `portal/bulk_result_merges_files_of_one_name.py`.
