# saves5-5: after a crash, each device's first edit of a changed file gets a false report

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** For 30 days after a kill, a read and a save of the current version are reported as possibly overwritten, even for an append to a file's only version. A regression from [limits-3](limits-3.md).
- **Cause:** `planFirstRead` in `vfs/load.go` assumes a lost record of an older version.
- **Fix:** None yet.
- **Test:** `test/regression/run.py saves5-5`.
