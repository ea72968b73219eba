# handles4-11: the reader of an uncached log missed its own office's append

- **Found by:** a tester (a model), as a gap in the third fix of [sessions-3](sessions-3.md).
- **Cause:** A version that was not stored yet had no manifest, and was rejected for good.
- **Fix:** It is compared again at the next read. The cost is that this reader gets the row only once it is stored.
- **Test:** `open_files/reader_of_uncached_log_misses_local_append.py`, which the tester saw failing.
