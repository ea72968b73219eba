# commit-3: on a slow store, each save that deleted first added 16 s

- **Found by:** a model tester of the uploader.
- **Cause:** As for [commit-2](commit-2.md), each step was a commit.
- **Fix:** That bug's fix left 35 s, because the first temporary file was stored at once. So on a slow store every new file waits 250 ms, which is the cost. The script then measured at most 23 s.
- **Tests:** `TestSavesThroughUnrecognizedNamesStayFreshOnASlowStore`, which failed without the fix, and `uploads/slow_store_delays_saves_that_delete_first.py`.
