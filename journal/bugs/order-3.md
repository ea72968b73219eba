# order-3: saves with backups are late on a slow store

- **Found by:** a model's review of the journal.
- **Tried:** The fixes of [commit-2](commit-2.md) and [commit-3](commit-3.md). At 2 s for each request, four styles with a backup went from over 2 minutes to 32, 35, 43 and 50 s of virtual time.
- **Cause of the rest:** The document's put waits for its backup's, so a group needs three commits.
- **Test:** `uploads/slow_store_delays_saves_with_backups.py`, an expected failure.
