# links1-7: a download on one slow connection was never repeated

- **Found by** the model tester links1, as a regression.
- **Cause:** Since [storage-8](storage-8.md), any byte postponed its timeout.
- **Fix:** Bytes postpone it only if its rate times the number of transfers reaches 32 KiB/s.
- **Test:** `slow_connection_is_never_replaced.py`.
