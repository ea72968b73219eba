# clients5-4: an open handle keeps a Windows computer at the old version

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** Beside a read-only handle that was open during its computer's own save, or a writer that has flushed, every new open with that lease key gets the version before another office's save, without a time limit.
- **Cause:** The fix of [clients4-5](clients4-5.md) covers only writers that never wrote: `hasIdleOutdatedWriter` in `smb/files/pinning.go`. `chooseSource` joins the working copy of any other handle of the cache.
- **Fix:** An open without unflushed writes or caching no longer binds its cache's later opens to its outdated working copy, whether it has flushed or only reads.
- **Tests:** `TestNewOpenLeavesOutdatedWorkingCopyOfItsCache`, and `test/regression/run.py clients5-4`.
- **Costs and limits:** Not for Linux ([K26](K26.md)). A later save through the outdated handle makes a conflict copy.
