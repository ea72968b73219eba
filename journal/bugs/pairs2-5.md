# pairs2-5: an open without a read ended the precaution against a mixed file

- **Found by** a model tester. It is a regression of the fix of [pairs-2](pairs-2.md).
- **Cause:** The close of any open with read access counted as a load, which begins a new save.
- **Fix:** The open must have read half as many bytes as the file has. The first fix accepted any read, which another model tester broke with a read of the header (repairs2-1).
- **Test:** `open_without_read_permits_mixed_file.py`, `header_read_permits_mixed_file.py`.
- **Limit:** Such a load between the two parts of one save still ends the precaution. It concerns only a client that names no previous session.
