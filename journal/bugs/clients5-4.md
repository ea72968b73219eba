# clients5-4: an open handle keeps a Windows computer at the old version

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** Beside a read-only handle that was open during its computer's own save, or a writer that has flushed, every new open with that lease key gets the version before another office's save, without a time limit.
- **Cause:** The fix of [clients4-5](clients4-5.md) covers only writers that never wrote: `hasIdleOutdatedWriter` in `smb/files/pinning.go`. `chooseSource` joins the working copy of any other handle of the cache.
- **Fix:** None yet.
- **Test:** `test/regression/run.py clients5-4`, an expected failure.
