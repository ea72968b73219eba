# history10-4: the delete of a file that the device had read made a conflict copy

- **Found by:** a model tester of recorded histories. df049876 has it too.
- **Showed as:** Within 30 s of their arrival, a user read `old/f` and `new/f`, replaced `old` by `new`, and deleted `old/f`. A copy appeared, and `rmdir` failed.
- **Cause:** The record of the file that had the path outranks one from another path, so the version counted as unread.
- **Fix:** For a delete, the device's record of that very version counts as a read. No cost was measured.
- **Limit:** The delete is listed, as it is after those 30 s, since it may begin a stale save of the path's earlier file.
- **Tests:** `moved_directories.txt` and `directories/delete_after_directory_takes_name_makes_copy.py`, which failed without the fix.
