# saves11-10: a valid hot journal was deleted

- **Found by:** a model tester of the second fix of [pairs8-2](pairs8-2.md), which caused it.
- **Showed as:** with `synchronous=OFF`, an interrupted database was stored before its journal, and another office committed on top of it. The journal was deleted, so half of the transaction stayed, unreported.
- **Cause:** That fix tracked a journal that was never flushed, and took any later data for a commit that lacks the interrupted pages.
- **Fix:** That part was undone. Its cost is that part of pairs8-2.
- **Test:** `databases_and_logs/valid_unflushed_journal_is_deleted.py`, which failed before.
