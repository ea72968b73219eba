# tree2-7: a new file in an archive was copied to the new directory, beyond later revocations

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** Every save that arrived in a directory with a derived name was copied.
- **Fix:** Only a file that the successor also has is copied, and only if the directory's name has an extension. Any other save gets a notice.
- **Remains:** The copy of such a member has the access rights of its time; a later revocation in the backup was not tested.
- **Test:** `directories/save_in_archive_is_copied_to_new_directory.py`.

## Edits of members in the backup

- **Fix:** A copy is made only if the save's `seen_sequence` precedes the rename (`replica/seen_move.go`). The saving gateway lowers that for a file that was open at the rename. Other edits get a notice.
- **Cost:** Up to 3 MiB of memory. A handle at df049876 that was open at the rename gets only the notice. An edit that the swapping gateway gets in a snapshot, or that was made before its restart, counts as racing.
- **Test:** `replaced_directories.txt`, which failed without the fix.
