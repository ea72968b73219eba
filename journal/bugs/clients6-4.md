# clients6-4: an overwrite saves the cached writes of a lost Linux handle (open)

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** After a kill, `open(O_TRUNC)` beside the lost descriptor gives colleagues zeros followed by its cached block. If that overwrite is cut off, this stays the file's version. See [K21](K21.md).
- **Cause:** `refuseReopen` in `smb/files/discarded_writes.go` admits every overwrite, but the kernel writes its cache back and flushes before its truncation.
- **Test:** `test/regression/run.py clients6-4`, as an expected failure.
