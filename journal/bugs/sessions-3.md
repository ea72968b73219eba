# sessions-3: `tail -f` stops at the first row of a new log (fixed)

- **Found by:** a model tester of [write sessions](../write-sessions.md), before their release.
- **Cause:** Linux sent a FLUSH after each row, and a reader followed a new file only if it opened that before the first flush.
- **Fix:** It also follows the appends of a creator that has flushed.
- **Second fix:** A reader that opened a log after its first version still kept that. Before a READ or QUERY_INFO, an outdated handle now goes on to the current data if that begins with all of its bytes, so no read mixes two versions.
  Its load record stays at the older version: a scanner that follows an append must not excuse a stale save.
- **Remains:** The comparison uses only cached bytes, at most 256 MiB for each new version. Its time was not measured. A restart returns the handle to its first version, from which it follows again only if the file still extends that.
- **Tests:** `test/regression/run.py sessions-3`, and `TestReaderOfFlushedNewLogFollowsOnlyAppends` and `TestReaderOfExistingLogFollowsOnlyAppends` in `internal/server/smb/files`.
- **The script was wrong under load.** It failed 5 of 24 times at b9b7e1f5, with every row printed many times. BusyBox's `tail` rewinds if `fstat` is below its offset, and the kernel caches that size for a second while reads go to the server.
  With `actimeo=0` the size is the gateway's own, so a stale one would still fail the script; it passed 24 of 24 times. The cause is inferred from that result and the output, not from a capture.
- **Third fix:** A handle whose last read ended at its last byte compares the two manifests, and fetches the chunks after the last common one, up to 16 MiB. So neither size nor the cache limits it.
  `open_files/reader_of_log_beyond_cache_misses_append.py` failed before; the size of 256 MiB was not run. The cost is a wait of up to 3 s in such a read, and that the handle can go on to a version that is not cached.
  An imported object has no chunk hashes, so the limits stay for its first append.
