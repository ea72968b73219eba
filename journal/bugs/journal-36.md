# journal-36: a restart renews a heavy writer's share of the journal

- **Found by:** a model.
- **Showed as:** Recovered content has no owner, so after a restart the heavy writer filled the journal to 99.7%, and a colleague's save of 1 MB was refused. A new GUID was not tried.
- **Fix:** The record of a content names its writer, and recovery charges the content and its blobs to that writer again.
- **Cost:** About 30 bytes per record.
- **Remains:** Shares are per device and user, so a client with a new GUID gets a new one. Unflushed writes, and content that df049876 has recorded, have no owner after a restart.
- **Test:** `TestHeavyWriterKeepsItsJournalShareAcrossARestart`, which failed before.
- **Expected failure:** `restarts/new_guid_renews_journal_share.py` shows the new GUID.
