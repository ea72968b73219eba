# saves9-7: a read after a stale patch reduces its copy to a notice

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** The device read the file back after overwriting another office's edit unread.
- **Cause:** By the code, the evidence does not order the read after the write.
- **Open.** No fix was tried.
- **Test:** `test/regression/run.py saves9-7`.
