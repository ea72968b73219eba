# operator11-3: the page showed the original's author with the time of a colleague's rename

- **Found by:** a model tester of the operator's tools.
- **Cause:** the fix of admin-4 covered only the copy's side.
- **Fix:** the original's side shows when its author saved it.
- **Test:** `portal/original_has_time_of_colleagues_rename.py`, which failed before.
