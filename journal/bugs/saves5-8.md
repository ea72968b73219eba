# saves5-8: turns on an open queue file get a needless error or copy (open)

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** Three devices keep a file open, and read and empty it in turn under a lock. A CLOSE fails, or a conflict copy appears. No data was lost. A regression since 9bee4e9: of 900 random runs, 12 are new failures, one is repaired, and 164 fail in both builds.
- **Cause:** Not traced. The likely sources are the fixes of [clients5-14](clients5-14.md) in `vfs/interrupted_save.go`, and of [clients5-2](clients5-2.md) and [clients5-8](clients5-8.md) in `buildsOnSharedWrites`.
- **Fix:** None was tried.
- **Test:** `test/regression/run.py saves5-8`.
