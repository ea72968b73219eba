# clients9-8: the swap of an edited copy of a directory made a needless copy

- **Found by:** a model tester of clients. The fix of [tree-10](tree-10.md) had caused it.
- **Cause:** The swap found the colleague's edit in the new file, but recorded nothing. The delete of the old directory then saw only a stale record.
- **Fix:** The swap records its verdict, as it does after a copy. That costs one record.
- **Tests:** `replaced_directories.txt`, which failed without the fix, and `directories/swap_of_copied_directory_makes_copy.py`.
