# order-3: saves with backups are late on a slow store

- **Found by:** a model's review of the journal.
- **Tried:** The fixes of [commit-2](commit-2.md) and [commit-3](commit-3.md). At 2 s for each request, four styles with a backup went from over 2 minutes to 32, 35, 43 and 50 s of virtual time.
- **Cause of the rest:** The document's put waits for its backup's, so a group needs three commits.
- **Test:** `uploads/slow_store_delays_saves_with_backups.py`, an expected failure.

Three further attempts failed. Each is one run of the styles backup, replaced, dated and deleted, whose limit is 28 s:

| Change | Seconds |
|---|---|
| None | 32, 34, 53, 43 |
| Puts with prerequisites join a serial group | 29, 34, 47, 43 |
| A chain resends four puts instead of one | 32, 34, 49, 43 |
| The wait of [flake-3](flake-3.md) begins at 2 s and lasts 12 s | 33, 35, 42, 43 |
