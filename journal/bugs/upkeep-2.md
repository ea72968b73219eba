# upkeep-2: after a killed export, the next keeps outdated files

- **Found by:** a tester (a model).
- **Showed as:** files and ACLs with an unchanged size and time stayed old, with exit code 0.
- **Cause:** an announced write was recognized by a size and time that the old file had too.
- **Fix:** such a file's content counts as unknown, so it is written again.
- **Test:** `administration/killed_export_keeps_outdated_file.py`.
