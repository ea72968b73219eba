# upkeep-4: an export after `drain` lacks closed appends

- **Found by:** a tester (a model).
- **Showed as:** the export exited with 0 and lacked the last rows.
- **Cause:** as [history5-8](history5-8.md).
- **Fix:** as there.
- **Test:** `administration/export_after_drain_lacks_closed_appends.py`.
