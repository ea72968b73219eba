# split-order-1: after a split, a later save appears before a commit

- **Found by:** a model that reviewed the changed tests.
- **Showed as:** the old text of `pairs/failed_successor_leaves_sqlite_journal.py` failed 4 of 4 runs: 5 s after a later file, another office read no committed row. They were there 45 s later.
- **Cause:** it is the cost of the last fix of [pairs7-1](pairs7-1.md), which stores the database about 10 s later while the successor is down.
- **Test:** `pairs/later_save_overtakes_commit_after_split.py`, an expected failure with that text.
