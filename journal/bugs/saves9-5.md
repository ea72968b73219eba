# saves9-5: a locked stale whole save silently replaces a locking colleague's unflushed edit

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** No copy or notice, after a read of 64 unchanged bytes.
- **Cause:** Between devices that lock, any read stands for a read of all locked writes.
- **Open.** No fix was tried.
- **Test:** `test/regression/run.py saves9-5`.
