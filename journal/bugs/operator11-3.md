# operator11-3: the page shows an author with the time of a colleague's rename

- **Found by:** a model tester of the page for staff.
- **Showed as:** The version that kept the name in a conflict looked newer than the copy, although its author had saved it earlier. `sitefs conflicts` says "last changed by" there.
- **Cause:** `newConflictRow` pairs the original's author with its accept time. The fix of [admin-4](admin-4.md) covers only the copy.
- **Test:** `portal/original_has_time_of_colleagues_rename.py`.
