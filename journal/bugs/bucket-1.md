# bucket-1: a file that was moved during a backup was lost

- **Found by:** a model tester of the bucket tools.
- **Symptom:** The restored volume had it under no name, and nothing said so.
- **Cause:** No order of copying current objects is consistent, since entries refer to the feed and to each other.
- **Fix:** The backup in `docs/backup.md` reads the bucket at one instant (`version_at`). That equals a crash of all processes.
- **Tests:** `backup_loses_moved_file.py`, `backup_loses_twice_moved_file.py`, which now require that their moves happen.
- **Cost and limits:** The backup lists versions, waits 7 s at its start, and needs a clock within seconds of the store's. Backup jobs must be changed.

Under four clients that moved and saved 200 files, 22 restores of a repeated backup lost none. A file whose rename was half stored is restored under both names.
In two of them, `verify` reported a missing entry object. In the one that was examined, the next version was stored but not yet in the feed. That is no finding any more (`TestBackupBetweenAPutAndItsOutcomeHasNoFinding`).
