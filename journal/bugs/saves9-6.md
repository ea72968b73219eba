# saves9-6: a locked stale save in flushed parts gets only an auxiliary notice

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** It replaced a locking colleague's closed save, with no read.
- **Cause:** By the code, `compareWithOpened` compares with the version at the open, and `extendSeries` skips a shared handle.
- **Open.** No fix was tried.
- **Test:** `test/regression/run.py saves9-6`.
