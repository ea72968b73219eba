# clients6-4: an overwrite saves the cached writes of a lost Linux handle

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** After a kill, `open(O_TRUNC)` beside the lost descriptor gives colleagues zeros followed by its cached block. If that overwrite is cut off, this stays the file's version. See [K21](K21.md).
- **Cause:** `refuseReopen` in `smb/files/discarded_writes.go` admits every overwrite, but the kernel writes its cache back and flushes before its truncation.
- **Fix:** If a Linux machine overwrites a file whose loss of writes it has not been told of, the first FLUSH saves nothing when writes precede it. The truncation that follows removes them.
- **Costs and limits:** Only the 6.1 kernel was tested. With one that omitted the FLUSH and truncation, the first `fsync` of that one overwrite would not be durable. Its writes would still count as unflushed, so a reopen after a second failure would fail.
- **Regression, fixed:** Once handles survived a kill, none was lost, so the FLUSH saved the block again. The loss was never the cause: the overwrite discards the earlier writes of any handle of that cache. The rule now also covers an open one, and ends at the truncation.
- **Tests:** `TestTruncatingOpenDoesNotFlushCachedWritesOfOpenHandle`, `TestTruncatingOpenDoesNotFlushCachedWritesOfLostHandle`, `test/regression/run.py clients6-4`.
- **Script:** `linux_client/overwrite_without_flush_of_open_loses_first_fsync.py` showed that.
- **Second fix:** Linux 6.18 is such a kernel, by its source, but it first empties the file through the open handle. After that no FLUSH is skipped. `TestFirstFlushOfOverwriteBesideOwnWriterIsSaved` failed before. No cost was measured, and no such kernel was run.
- **Built and undone:** Making every such FLUSH a draft that the size of 0 withdraws ([handles4-13](handles4-13.md)). So the script above, whose requests no known kernel sends, stays an expected failure.
- **Still open:** on 6.18 an `fsync` before any write is skipped, as [clients-2](clients-2.md) requires for the same requests. `linux_client/first_fsync_of_empty_overwrite_is_skipped.py` is an expected failure.
