# sessions-3: `tail -f` stops at the first row of a new log (fixed)

- **Found by:** a model tester of [write sessions](../write-sessions.md), before their release.
- **Cause:** Linux sent a FLUSH after each row, and a reader followed a new file only if it opened that before the first flush.
- **Fix:** It also follows the appends of a creator that has flushed. A reader that opens a log after its first version still keeps one version.
- **Test:** `TestReaderOfFlushedNewLogFollowsOnlyAppends` in `internal/server/smb/files`.
