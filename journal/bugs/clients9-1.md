# clients9-1: deleting an older backup put conflict copies into the live directory

- **Found by:** a model tester of clients. The fix of [tree-10](tree-10.md) had caused it.
- **Cause:** The device's record of a later revision at that path counted as a stale one.
- **Fix:** `judgeMember` ignores records of later saves. No cost was measured.
- **Tests:** `replaced_directories.txt`, which failed without the fix, and `directories/delete_of_older_backup_copies_files_into_live_directory.py`.
