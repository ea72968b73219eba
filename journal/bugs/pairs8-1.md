# pairs8-1: the gateway deleted a hot SQLite journal that was still needed

- **Found by:** a model tester of the fix of [pairs7-1](pairs7-1.md), which caused it.
- **Symptom:** After an interrupted transaction, another office saved the database's bytes again, or was interrupted in its rollback. The journal was deleted, and readers got a part of the transaction.
- **Cause:** Every unknown data ID of the database counted as a commit.
- **Fix:** A stored journal is deleted only for data that its own device wrote at its own site, through another copy of the gateway's journal. Other data counts only if it was stored before the journal.
- **Cost:** A journal stays beside another office's racing commit that is stored after it, as at df049876.
- **Tests:** `TestHotJournalOutlastsChangesThatKeepItsDatabase` and `databases_and_logs/interrupted_rollback_loses_hot_journal.py`, which both failed without the fix.
