# edits2-1: a lone user got conflict copies and reports

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** A user who ran a script after each save got copies.
- **Cause:** The second fix of [K19](K19.md) suspected another program even after the device had read its own save.
- **Fix:** After such a read, only a save that undoes two changes gets a copy, as before, and none is reported.
- **Test:** `stale_saves/lone_editor_gets_copies.py`, and "a device that loads each of its saves gets neither a copy nor a report".
