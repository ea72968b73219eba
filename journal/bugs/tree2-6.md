# tree2-6: a conflict copy that was deleted in an archive appeared in the new directory

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** For an hour, any delete in the renamed directory counted as a step of a package's save.
- **Fix:** The delete of a conflict copy that the device has read since the rename, or beside its temporary file, is an ordinary delete. That does not hold under a package's backup name, or in the 12 s after a swap.
- **Remains:** An unread conflict copy that is deleted there is still carried to the new directory.
- **Test:** `directories/deleted_copy_of_archive_appears_in_new_directory.py`.

## Unread copies

- **Fix:** That delete is an ordinary one too. The copy is carried only when its directory is removed within 12 s, and gets a notice if that is later.
- **Cost:** Each rmdir looks up its ancestors. A recursive delete that stops halfway leaves such a copy only in history.
- **Test:** `replaced_directories.txt`, which failed without the fix.
