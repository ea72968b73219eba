# history10-3: a deleted file appeared as a conflict copy in an unrelated directory

- **Found by:** a model tester of recorded histories. df049876 does not have it.
- **Showed as:** After `mv current 2026; mkdir current; mv drafts 2026/drafts`, a delete or a Word save in `2026/drafts` made a copy in `current`.
- **Cause:** Every directory beneath a replaced one counted as its member, also one that was moved there after the rename.
- **Fix:** A directory that the same user has moved in from outside, at this site and after the rename, is no member, and its deletes get the ordinary verdict (`hasJoinedAfterMove`). No cost was measured.
- **Limit:** A move by another user or site, or from a directory that has been moved or removed since, still counts.
- **Tests:** `moved_directories.txt` and `directories/delete_in_archived_directory_makes_copy.py`, which failed without the fix.
