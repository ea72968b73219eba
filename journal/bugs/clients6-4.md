# clients6-4: an overwrite saves the cached writes of a lost Linux handle

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** After a kill, `open(O_TRUNC)` beside the lost descriptor gives colleagues zeros followed by its cached block. If that overwrite is cut off, this stays the file's version. See [K21](K21.md).
- **Cause:** `refuseReopen` in `smb/files/discarded_writes.go` admits every overwrite, but the kernel writes its cache back and flushes before its truncation.
- **Fix:** If a Linux machine overwrites a file whose loss of writes it has not been told of, the first FLUSH saves nothing when writes precede it. The truncation that follows removes them.
- **Costs and limits:** Only the 6.1 kernel was tested. With one that omitted the FLUSH and truncation, the first `fsync` of that one overwrite would not be durable. Its writes would still count as unflushed, so a reopen after a second failure would fail.
- **Regression, fixed:** Once handles survived a kill, none was lost, so the FLUSH saved the block again. The loss was never the cause: the overwrite discards the earlier writes of any handle of that cache. The rule now also covers an open one, and ends at the truncation.
- **Tests:** `TestTruncatingOpenDoesNotFlushCachedWritesOfOpenHandle`, `TestTruncatingOpenDoesNotFlushCachedWritesOfLostHandle`, `test/regression/run.py clients6-4`.
- **Expected failure:** `linux_client/overwrite_without_flush_of_open_loses_first_fsync.py` shows what remains.
