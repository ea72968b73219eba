# K37: a restarted standby copies the whole backlog again (open)

- **Found by** measurements of [pairs](../pairs.md#not-built). No save is lost, and the office shows as unprotected meanwhile.
- **Cause:** A session fills the unused slot, so that the old copy lasts until the new one is whole.
- **No fix was built.** Copying matching blocks from the old slot would pass `restarted_standby_copies_backlog_again.py`, but the catch-up was limited by the standby's disk, which would then read as well as write. Linking the old blobs saves that, but after a failed sync they can be readable and not durable, and the new session's writes would change the old copy.
