# clients-10: half a SQLite transaction is published

- **Found by:** a model tester of the area `clients`.
- **Symptom:** With `synchronous=OFF`, one user's close or another's disconnect kept half a transaction.
- **Cause:** Nothing is flushed, so both users were writers of one unfinished save.
- **Fix:** When another connection writes under a journal, the earlier transactions become a draft. The end of a transaction adds its writes to an existing draft. Sealing at every commit was rejected: a lone client with write caching may not have sent its pages yet.
- **Tests:** `TestUnflushedTransactionsStayWhole`, and `test/regression/run.py clients-10`.
- **Costs and limits:** One journal record, without a sync, for each such transaction.
