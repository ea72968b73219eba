# operator8-2: overlapping backups reported a broken backup as complete

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The second of two backups exited with 0, after the first had synchronized the destination to its earlier instant.
- **Cause:** `begin-backup` replaced a live hold, and the first script noticed only at its end.
- **Fix:** The script takes a file lock, and `begin-backup` refuses the live hold of another user or host. Cost: after a kill, only the same user and host can back up until the hold is deleted or expires. A backup from another host can still start between `end-backup` and the last write of `copy-complete`.
- **Test:** `backup/overlapping_backups_report_broken_backup.py`, `TestBackupFailsUnlessItsHoldHasLasted`.
- **Second fix:** The script only checks its hold before it writes `copy-complete`, and releases it at its exit. Cost: `gc` also waits for the script's last `verify`.
  Test: `backup/backup_starts_before_previous_is_complete.py`; the earlier programs cannot run its script, so it was not seen failing.
