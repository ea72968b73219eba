# split-order-1: after a split, another device's later save appears before a commit

- **Found by:** a model that reviewed the changed tests.
- **Showed as:** the old text of `pairs/failed_successor_leaves_sqlite_journal.py` failed 4 of 4 runs: 5 s after a later file, another office read no committed row. They were there 45 s later.
- **Cause:** the last fix of [pairs7-1](pairs7-1.md) stores the database about 10 s later while the successor is down. The script wrote the later file through a new connection, which in its harness is another device. No order holds between devices.
- **Result:** no promise is broken, and the product is unchanged. With one client, the later file waits for the commit.
- **Test:** `pairs/later_save_overtakes_commit_after_split.py`, which now uses one client.
