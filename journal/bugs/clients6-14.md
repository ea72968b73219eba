# clients6-14: a resumed overwrite mixes two versions (open)

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** After a failed overwrite, `curl -C -` appends at the file's size, and saves the previous version with the new one's tail, with no error.
- **Cause:** By design, `saveOnAbort` in `vfs/commit.go` restores the previous version, where other servers keep the written prefix. The resumption looks like an ordinary append.
- **Test:** `test/regression/run.py clients6-14`, as an expected failure.
- **Later:** Closed: the handle is [reclaimed](../reclaiming-handles.md). If it cannot be, the resumed copy's first write fails.
- **Repeated attempts** fail too, until the client starts again; [the rule](../reclaiming-handles.md#what-a-session-may-continue) has the two cases that remain. Test: `TestLostRewriteCannotBeResumedUntilClientStartsAgain`.
