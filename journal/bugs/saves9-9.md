# saves9-9: a flush stays unpublished while sequential writes follow

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** Another office lacked a flushed first record after 60 s.
- **Cause:** The fix of [suspect-7](suspect-7.md) held the flushed start of a save in place for as long as writes followed.
- **Fix:** It is held for at most 20 s, as the manual says. An overwrite that empties the file is held as before.
- **Cost:** Another office can see the flushed start of a save in place that takes over 20 s, as at df049876.
- **Test:** `test/regression/run.py saves9-9`.
