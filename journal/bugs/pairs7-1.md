# pairs7-1, pairs7-4: a split or a restored disk revived SQLite's deleted journal

- **Found by:** a model tester, with real SQLite.
- **Symptom:** A transaction committed at an isolated primary, or on the original of a restored disk. The other copy of the gateway's journal published the flushed rollback journal, and the next reader undid the commit or corrupted the database.
- **Cause:** A rollback journal that is deleted as a draft leaves no version and no tombstone, and nothing tied a published one to the data that it belongs to.
- **Fix:** A journal's draft records the data ID of its database. The gateway that publishes it keeps that record, adds its own saves of the database, and deletes the journal once the database's name has data that was written without it (`vfs/hot_journal.go`, [pairs8-1](pairs8-1.md)).
  The journal must begin with SQLite's magic number, and stays in history. It is not stored before the index has caught up. That also covers another office's commit that arrives before the journal is stored.
- **Regression, fixed:** If the transaction was also interrupted at the isolated primary, after a flush of the database, the successor took that state for a commit and deleted the journal.
  A flush or close of the database now gives the journal's draft a new save ID. `TestHotJournalOutlastsItsTransactionAtTheOtherMember` failed without that.
- **Cost:** One more record in the gateway's journal for each transaction, a local record for each interrupted one, and none in the bucket. The time was not measured.
- **Remains:** If the successor stores the journal only after the former primary has stored the commit, other offices can see both until its delete arrives. A journal that df049876 has flushed has no record.
- **Tests:** `test/scenarios/hot_journal_test.go`, `pairs/split_revives_sqlite_journal.py` and `pairs/restored_disk_revives_sqlite_journal.py`. The scripts failed without the fix.

## Second fix: the former primary deletes the journal

- **Fix:** A member of a pair records each draft that is deleted without a version, until its peer has that record (`vfs/discarded_draft.go`). It deletes a version with that data, and passes the record to its successor.
  The database is stored only after that delete, and not while the member may have been superseded.
- **Failed attempt:** Holding the database only until the index was current. That counts for 10 s after the last poll, so the commit of a short split went first.
- **Cost:** In a pair, two more local writes for each such delete, and a background sync per name and second; the time was not measured. A former primary whose successor is down stores that database in its recovery, 10 s later.
- **Tests:** `TestFormerPrimaryDeletesThePublishedJournalOfItsCommit` and `pairs/failed_successor_leaves_sqlite_journal.py`. The script now queries as soon as the commit is visible, instead of 5 s after another file is. It fails at df049876.
- **Expected failure:** `pairs/late_sqlite_journal_undoes_commit.py` shows what remains.
