# operator10-4: the backup script went on reading the old bucket

- **Found by:** a model tester of the operator's tools.
- **Showed as:** after a move, a backup without the later saves exited with 0. After a restore, it deleted the new volume's later saves.
- **Cause:** nothing compared the bucket in the script with that in the configuration.
- **Fix:** the script fails unless rclone reads the hold that `begin-backup` has just written.
- **Cost:** one listing and a few reads.
- **Test:** `backup/backup_script_keeps_old_bucket.py`, which failed before.
