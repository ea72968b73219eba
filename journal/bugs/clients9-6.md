# clients9-6: a second save copies the same computer's first one

- **Found by:** A model tester of clients and their saves.
- **Symptom:** Beside a colleague's flushed handle, a device read the whole file before each save. Its first save became a conflict copy. df049876 made none.
- **Cause:** That save counted as partial, so the load record kept the version from before the colleague's flush.
- **Fix:** A handle that shares a file has the version of which it has written every byte, and may have one of which it has read the rest. Cost: none measured.
- **Test:** `test/regression/run.py clients9-6` and `stale_patches.txt`, which failed without it.
