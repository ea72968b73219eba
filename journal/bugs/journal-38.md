# journal-38: the mirror's last round was not durable with data journaling or reflinks

- **Found by:** a model's review of [one sync](../one-sync.md).
- **Symptom:** With ext4's `data=journal`, 40 saves made no sync of the mirror. A power loss can then take its last round, and damage to the segment goes unreported.
- **Cause:** The mirror shared the segment's flush on every ext4 and XFS. That needs an overwrite in place, which data journaling and reflinked blocks prevent.
- **Fix:** It shares the flush only on ext4, and only if neither the mount nor the file journals data.
- **Cost:** Two syncs for each group commit on XFS and with data journaling. XFS was not tested, and neither was the file's flag, which the test machine may not set.
- **Test:** `damage/journaled_data_leaves_mirror_unsynced.py`, which failed without the fix. It counts syncs, and cuts no power.
