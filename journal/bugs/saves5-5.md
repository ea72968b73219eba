# saves5-5: after a crash, each device's first edit of a changed file gets a false report

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** For 30 days after a kill, a read and a save of the current version are reported as possibly overwritten, even for an append to a file's only version. A regression from [limits-3](limits-3.md).
- **Cause:** `planFirstRead` in `vfs/load.go` assumes a lost record of an older version.
- **Fix:** Such a save is acknowledged as current. Its review compares it with the last version from before the restart, if the history has one, and reports it only if the content shows nothing.
- **Test:** `test/regression/run.py saves5-5`, and `test/scenarios/testdata/unclean_restart.txt`, which has its former expectation again.
- **Cost:** One listing of the history after each such save. A user who first opens an older file that has changed since the crash still gets one report for an incompressible edit, and a copy for undoing that change.
- **Test of the remainder:** `interrupted_saves/edit_of_older_file_after_crash_gets_report.py` is an expected failure. It covers the report.
