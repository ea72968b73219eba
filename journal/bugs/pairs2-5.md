# pairs2-5: an open without a read ended the precaution against a mixed file

- **Found by** a model tester. It is a regression of the fix of [pairs-2](pairs-2.md).
- **Cause:** The close of any open with read access counted as a load, which begins a new save.
- **Fix:** The open must have read the file.
- **Test:** `open_without_read_permits_mixed_file.py`.
- **Limit:** One read suffices. It concerns only a client that names no previous session.
