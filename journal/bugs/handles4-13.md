# handles4-13: a lost connection within a truncating open saves a cached block

- **Found by:** a tester (a model), in a fix of [clients6-4](clients6-4.md) that was never released.
- **Showed as:** every office got zeros and one cached block, with a notice.
- **Cause:** the FLUSH of that open made a draft, and no size of 0 came to withdraw it.
- **Fix:** that FLUSH is skipped again, unless the cache has just emptied the file.
- **Cost:** part of clients6-4 stays open.
- **Test:** `linux_client/lost_connection_in_truncating_open_stores_zeros.py`, which the tester saw failing.
