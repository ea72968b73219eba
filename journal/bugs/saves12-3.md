# saves12-3: no notice for an added file whose subdirectory left a replaced tree and returned

- **Found by:** a model tester, in 7 of 240 random cases.
- **Shows as:** a colleague adds a file to a subdirectory. A user replaces the tree, moves that subdirectory out of the old tree and back, and deletes the old tree. In one office, the file gets neither a notice nor a copy. If another office has added it, the copy appears in the old tree, whose rmdir fails once. A colleague's edit of a known file kept its copy in all cases.
- **Cause:** since f4691636, `hasJoinedAfterMove` takes the subdirectory for one that joined the old tree later, so the ordinary rule for deletes applies.
- **Earlier builds:** df049876 does no better: it fails the script too. 485aa52e passes it.
- **Test:** `directories/delete_after_move_back_discards_added_file.py`, expected to fail. It has one office.
- **Fix:** none was tried.
