# saves9-1: SQLite turns between offices make copies

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** 5 conflict copies in 6 turns that reused free pages.
- **Cause:** The fix of [edits2-4](edits2-4.md) copies another office's bytes that are overwritten unread, and SQLite reuses free pages so.
- **Fix:** The draft records that a rollback journal covers its writes. Such a transaction gets a listed notice, also if all its reads came from its client's cache.
- **Cost:** A listed notice for such a handover, where df049876 gave an auxiliary one. **Still open:** a database without a journal file gets the copy, because the stale editor of edits2-4 sends the same requests.
- **Test:** `test/regression/run.py saves9-1`, whose expected failure holds the earlier demands of no copy.
- **Tried:** A notice for any patch that follows a read of a change. Stale patches in `stale_patches.txt` then lost their copy, such as one that reads the other half of the file.
