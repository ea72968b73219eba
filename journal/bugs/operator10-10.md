# operator10-10: `export` reported a stored save as unstored

- **Found by:** a model tester of the operator's tools.
- **Showed as:** exit code 3 after `drain`, if another office had replaced the file. The fix of operator7-11 caused it.
- **Cause:** only the current version was compared with the list.
- **Fix:** the history of the name is searched too, also by `sitefs unstored`.
- **Cost:** a listing and a few reads for each such file.
- **Test:** `export/export_reports_stored_save.py`, which failed before.
