# linux-3: a machine does not see its own truncate(2) beside a reader

- **Found by:** a tester (a model).
- **Showed as:** `cat` and `cp` returned the removed bytes, and an edit saved them again.
- **Cause:** the kernel truncates through an open with no lease key, so the reader's handle, which new opens reuse, kept its version.
- **Fix:** a writable open without a lease key counts as part of the kernel cache that its client has for the file.
- **Test:** `linux_client/linux_own_truncate_is_invisible_beside_reader.py`.
