# pairs8-2: a hot journal reverted another office's commit if the database was closed first

- **Found by:** a model tester of the fix of [pairs7-1](pairs7-1.md). df049876 has it too.
- **Symptom:** A program was killed in a transaction during an outage. Another office committed and kept the name, and the next reader applied the stored journal to that commit.
- **Cause:** The journal's last writes were saved when no handle of the database was left, so they had no record of its data.
- **Fix:** They inherit the record of the journal's earlier draft or version. No cost was measured.
- **Remains:** A journal that was never flushed while its database was open has no record.
- **Tests:** `TestUnstoredHotJournalGivesWayToAnotherSitesCommit` and `databases_and_logs/split_journal_reverts_remote_commit.py`, which both failed without the fix.
