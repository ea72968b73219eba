# pairs8-2: a hot journal reverted another office's commit if the database was closed first

- **Found by:** a model tester of the fix of [pairs7-1](pairs7-1.md). df049876 has it too.
- **Symptom:** A program was killed in a transaction during an outage. Another office committed and kept the name, and the next reader applied the stored journal to that commit.
- **Cause:** The journal's last writes were saved when no handle of the database was left, so they had no record of its data.
- **Fix:** They inherit the record of the journal's earlier draft or version. No cost was measured.
- **Tests:** `TestUnstoredHotJournalGivesWayToAnotherSitesCommit` and `databases_and_logs/split_journal_reverts_remote_commit.py`, which both failed without the fix.
- **Second fix:** A stored journal is deleted if the database's next data was accepted before its gateway had that journal, which the feed record shows. No cost was measured.
- **Its test:** `TestStoredHotJournalGivesWayToACommitThatLackedIt`, which failed without it.
- **Undone:** Tracking a journal that was never flushed, which caused [saves11-10](saves11-10.md). Such a journal can still revert a racing commit: `databases_and_logs/unflushed_journal_reverts_remote_commit.py`.
- **Remains:** A reader can roll the commit back until the journal's gateway has seen it and stored the delete, as in [pairs7-1](pairs7-1.md). That gateway must have the commit's feed record in memory, so not after a restart between the two steps, or a catch-up from a snapshot.
- **Expected failure:** `databases_and_logs/hot_journal_outlasts_commit_while_gateway_is_down.py`.
