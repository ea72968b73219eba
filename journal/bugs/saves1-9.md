# saves1-9: a committed SQLite journal looks hot

- **Found by:** a model tester of the area `saves1`.
- **Symptom:** With `journal_mode=TRUNCATE` and `synchronous=OFF`, a second Linux machine could not open the database. A regression from [clients-5](clients-5.md).
- **Cause:** Other clients saw the flushed journal until a late CLOSE saved its truncation.
- **Fix:** Truncating or zeroing a journal flushes it, without a sync.
- **Tests:** `TestTruncatedJournalIsEmptyForOtherClients`, and `test/regression/run.py saves1-9`.
