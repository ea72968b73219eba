# tree2-7: a new file in an archive was copied to the new directory, beyond later revocations

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** Every save that arrived in a directory with a derived name was copied.
- **Fix:** Only a file that the successor also has is copied, and only if the directory's name has an extension. Any other save gets a notice.
- **Remains:** The copy of such a member has the access rights of its time; a later revocation in the backup was not tested.
- **Test:** `directories/save_in_archive_is_copied_to_new_directory.py`.
