# pairs7-6: a second device rolled back an isolated primary's SQLite commit

- **Found by:** a model tester, with real SQLite.
- **Symptom:** The split began between the database's flush and the end of its journal. A device at the standby rolled back and committed, and the primary's commit was in no file.
- **Cause:** The standby published the draft as an interrupted transaction, and the primary published the same save ID as a committed one. So the commit counted as stored.
- **Fix:** The end of the journal gives the database's draft the next save ID of its series. The commit then conflicts with an edit of the published state.
- **Cost:** One more record in the gateway's journal for each transaction, and no more syncs. The time was not measured.
- **Tests:** `TestCommitConflictsWithAnEditOfItsInterruptedState`, and `pairs/split_rolls_back_sqlite_commit_for_second_device.py`, which failed without the fix.
