# sessions-2: a locked save with an early flush loses a colleague's closed save (fixed)

- **Found by:** a model tester of [write sessions](../write-sessions.md), before their release.
- **Cause:** The flushed header was a partial update between devices that lock, so the unread version was released. The rest of the save then kept only a mix.
- **Fix:** That version is held until the device's next lock or close.
- **Second fix:** A crash after the flush left it only in history. It is now [journaled](../held-versions.md), and becomes a conflict copy if the session is lost.
- **Tests:** `test/regression/run.py sessions-2`, `TestLostSessionLeavesHeldVersion` and `TestKillAfterLockedFlushChangesNoVerdict`.
