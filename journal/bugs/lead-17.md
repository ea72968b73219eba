# lead-17: a load record of f44568d misses a restored directory

- **Found by:** One run of an upgrade, noted by a model.
- **Reproduced** on the stored disks of each release: the directory is deleted and restored, and a stale editor saves 30 s later. With the records of f44568d the colleague's version gets a listed notice. With those of 3c69b17, 9e351ba, df049876 and this version it gets a copy.
- **Cause, by reading:** A restored directory has a new ID, and f44568d kept no table from paths to directories.
- **Fix:** A start with an empty path table fills it from the load records. Cost: one scan of them at that start, and one probe at any other.
- **Test:** `test/regression/run.py lead-17`, which failed before.
