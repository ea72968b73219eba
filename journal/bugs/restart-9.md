# restart-9: an unplugged primary returns with saves that were completed at the standby

- **Found by:** A model tester of restarts.
- **Symptom:** Completed saves were reported as cut off, and a deleted file returned empty.
- **Cause:** The former primary aborts its own copies of the handles, and the merge passes the results on.
- **Fix:** In part: a handle whose epoch has ended no longer saves an empty new file. The false cut-off saves remain, and so does the expected failure. They lose nothing; removing them needs a record of the sessions that the successor has resumed.
- **Test:** `test/regression/run.py restart-9`.
- **Tried and undone:** No cut-off save from a handle whose epoch has ended. The script passed. But the end of an epoch does not show that the standby has taken over.
  With the primary unplugged and the standby killed at the same moment, an answered write of 4,096 bytes was in no report after both had returned. Without the change it is a cut-off save.
