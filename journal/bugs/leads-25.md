# leads-25: `.sitefs-versions` lists a save once more for each rename

- **Found by:** a model tester. Another model reproduced it.
- **Symptom:** After two renames and a new save, the first save is listed three times.
- **Cause:** A rename stores a version at its destination, and a listing joins the versions of all names.
- **Fix:** A listing keeps the last rename, under the time of the save, if the directory and the descriptor are the same. Whoever may read the save may read that. Keeping the save instead could hide the only version that a user may read.
- **A first version** also merged a save into the current version, which is never listed, and so hid it. `TestRenamedFileKeepsItsHistoryWhenACopyTakesItsOldName` caught that.
- **Limit:** A move to another directory is still listed again.
- **Test:** `renames/rename_repeats_listed_version.py`.
- **Expected failure for what remains:** `renames/move_repeats_listed_version.py`. After one move, the save is listed twice.
