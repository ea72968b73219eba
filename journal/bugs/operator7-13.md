# operator7-13: an import during a backup hides its missing content

- **Found by:** a tester (a model).
- **Showed as:** the backup exited with 0, and an imported file was unreadable after the restore.
- **Cause:** `verify --for-copy` checked the live volume, in which the import had replaced the file.
- **Fix:** with `--backup-instant` it reports each entry that an import has written since. Cost: a second listing of the entries, and the headers of the saves made during the backup.
- **Test:** `backup/backup_beside_import_lacks_content.py`.
