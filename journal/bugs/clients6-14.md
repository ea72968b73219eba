# clients6-14: a resumed overwrite mixes two versions

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** After a failed overwrite, `curl -C -` appends at the file's size, and saves the previous version with the new one's tail, with no error.
- **Cause:** By design, `saveOnAbort` in `vfs/commit.go` restores the previous version, where other servers keep the written prefix. The resumption looks like an ordinary append.
- **Test:** `test/regression/run.py clients6-14`, as an expected failure.
- **Later:** Closed: the handle is [reclaimed](../reclaiming-handles.md). If it cannot be, the resumed copy's first write fails.
- **Repeated attempts** fail too, until the client starts again; [the rule](../reclaiming-handles.md#what-a-session-may-continue) has the two cases that remain. Test: `TestLostRewriteCannotBeResumedUntilClientStartsAgain`.
- **Later fix:** A write that extends the file is compared with the user's cut-off overwrite (`vfs/resumed_save.go`). If it repeats at least 16 of its bytes, and the two differ before that offset, it fails, also after a load and from another address.
  `open_files/resumed_overwrite_after_read_mixes_versions.py` and `TestCutOffSaveTellsResumedCopyFromAppend` failed before. That write reads up to 320 KiB, perhaps from the store; the time was not measured.
- **Still open:** A cut-off save that is shorter than the file, dismissed or unreadable shows nothing. `open_files/resumed_short_overwrite_after_read_mixes_versions.py` is an expected failure.
