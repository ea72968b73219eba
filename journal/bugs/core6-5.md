# core6-5: a stale save that truncates through a second handle leaves a mixed conflict copy

- **Found by:** A model tester of the core.
- **Symptom:** A stale editor writes its document in place over a version of more than twice that size, closes it, and truncates it by path. The conflict copy is the editor's own save with the colleague's tail, and the colleague's save is only in history.
- **Cause:** `Truncate` in `vfs/write.go` marks the byte before the new end as written. So `isContinuedBy` in `vfs/in_place.go` sees an overlap with the earlier writes, and takes the truncation for another save.
- **Fix:** `isContinuedBy` ignores the last byte. The check of stale partial writes in `vfs/stale_patch.go` already made the script pass, but left the mixed copy, and does not apply to an editor that locks.
- **Tests:** `test/regression/run.py core6-5`, and `TestSimultaneousWritesInPlace/truncation_by_second_handle`.
