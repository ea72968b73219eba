# late4-4: the copy that a racing stream makes of a renamed, deleted file misses a revocation

- **Found by:** a model tester of the fixes.
- **Showed as:** the removed user read that copy.
- **Cause:** not traced. The fix of tree4-4 misses it.
- **Test:** `access/stream_copy_of_renamed_file_misses_revocation.py`, an expected failure.
