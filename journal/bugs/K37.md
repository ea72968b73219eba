# K37: a restarted standby copied the whole backlog again (fixed)

- **Found by** measurements of [pairs](../pairs.md). No save was lost, and the office showed as unprotected meanwhile.
- **Cause:** A session fills the unused slot, so that the old copy lasts until the new one is whole.
- **Fix:** Blobs with the primary's SHA-256 are hard-linked from the old slot, since the catch-up was limited by the standby's disk. Two objections had kept that from being built:

| Objection | Answer |
|---|---|
| After a failed sync, a blob can be readable and not durable | The standby syncs it and drops its page cache before it hashes. `TestRestartedStandbyReplacesABlobThatIsDamagedOnItsDevice` fails without that |
| The new session's writes would change the old copy | Only a blob without a writer is linked, and the standby ends a session that changes one |

- **Wrong guess:** That this was enough. `restarted_standby_copies_backlog_again.py` still sent 17 of 34 MB, which were in journal segments. Those are reused and written in place, so they cannot be linked.
  Their matching 128 KiB chunks are now copied from the old slot, which saves the transfer but not the write.
- **Cost:** Both members read the whole backlog. The local state is still sent whole. The catch-up was not timed on real disks.
