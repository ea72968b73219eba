# clients-12: commits with journal_mode=PERSIST stay hidden

- **Found by:** a model tester of the area `clients`.
- **Symptom:** Other offices got no commit while commits continued.
- **Cause:** Any non-empty journal counted as an open transaction.
- **Fix:** A journal with a zeroed header is finished.
- **Tests:** `TestZeroedJournalHeaderEndsTransaction`, and `test/regression/run.py clients-12`.
