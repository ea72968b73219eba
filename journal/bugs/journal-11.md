# journal-11: a device that is lost after a blind, locked update leaves a needless copy (open)

- **Cause:** Only the session's next requests tell that update from the start of a save. See [held versions](../held-versions.md#limits). The split of a locked file by a restart has no test.
- **Expected failure:** `databases_and_logs/lost_device_copies_locked_update.py`.
