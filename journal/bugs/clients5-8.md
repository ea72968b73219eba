# clients5-8: a load during a colleague's save switches off the check of all later saves

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** A writable handle that was read before the CLOSE of a colleague's save replaces that colleague's next save with no copy and no report.
- **Cause:** `sharedReads.includesUnflushed` in `vfs/load.go` never expires, so `buildsOnSharedWrites` takes every later version for one that the handle has read.
- **Fix:** A read of unflushed writes counts only for the draft or version that those writes become. Reads from before them do not count.
- **Test:** `test/regression/run.py clients5-8`.
