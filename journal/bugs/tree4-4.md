# tree4-4: a moved or replaced file missed its directory's revocation

- **Found by:** a model tester of the fixes.
- **Showed as:** a cut-off office edited a file that another had moved, replaced or deleted before a revocation. The removed user read that edit.
- **Cause:** the fix of clients10-2 covered only a delete at the same name.
- **Fix:** it covers every name that another site has taken from the document unseen, and conflict copies.
- **Cost:** none measured.
- **Test:** `access/moved_file_misses_directory_revocation.py`, which failed before.
