# saves9-10: the merged update of a lost locking writer is reverted

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** Another device read the update under a lock, and a new open then read the old bytes. A cut-off save has it.
- **Cause:** Only a session with writes of its own saves an abandoned update.
- **Open.** No fix was tried.
- **Test:** `test/regression/run.py saves9-10`.
