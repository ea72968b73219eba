# core6-1: a stale incremental save overwrites another office's increment, with no copy or report (open)

- **Found by:** A model tester of the core.
- **Symptom:** Two offices load one document. Each saves its edit as an increment at the end that it loaded, or as a patch of the same range. The later save overwrites the earlier, which is then only in history. It takes no fault, and the same saves in an outage get a copy.
- **Cause:** `ClassifySave` in `conflict` takes every write that leaves half of the version unwritten for current, even if the device has only an older version and has not read the bytes that it overwrites.
- **Fix:** None tried.
- **Test:** `test/regression/run.py core6-1`, an expected failure.
