# bucket-5: a directory made during a backup was restored without its ACL

- **Found by:** a model tester of the bucket tools.
- **Symptom:** Its files appeared in `/recovered <ID>`, open to every user.
- **Cause:** The backup had entries that were newer than its feed.
- **Fix:** The backup in `docs/backup.md` reads the bucket at one instant (`version_at`). See [bucket-1](bucket-1.md).
- **Tests:** `restore_new_directory.py`.

`restore/restore_new_directory.py` failed when `SITEFS_BIN` had no `docs` beside it, because the harness then ran the backup script of 3c69b17, which has this bug. It now uses the repository's script for programs that have `begin-backup`.
