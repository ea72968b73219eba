# edits2-6: a second program's save was not checked if it first removed the file

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** A stale program that saved by deleting or renaming aside erased a colleague's edit, with neither copy nor report.
- **Cause:** Removing one's own version counted as replacing nothing, which skipped the check of [K19](K19.md). A lock file also hid the second program's load.
- **Fix:** The check runs against a version that the device removed in the last minute, and after a save whose content showed a load that had not counted.
- **Test:** `stale_saves/second_program_removing_save_gets_no_copy.py`, and the cells `second-program-saves` of the desktop matrix.
