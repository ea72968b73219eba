# saves9-7: a read after a stale patch reduces its copy to a notice

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** The device read the file back after overwriting another office's edit unread.
- **Cause:** A read of half the file is a load, and a load stood for every byte of its version.
- **Fix:** If the device's only load of a version has left bytes out, a patch of those is judged as unread. The load record keeps them when the handle closes.
- **Cost:** One unsynced write at that close. A database without a journal file that scans half its file and reuses another office's page gets the copy of [saves9-1](saves9-1.md), instead of a notice.
- **Test:** `test/regression/run.py saves9-7`, which failed before, and `stale_patches.txt`.
