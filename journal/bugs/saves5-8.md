# saves5-8: turns on an open queue file get a needless error or copy

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** Three devices keep a file open, and read and empty it in turn under a lock. A CLOSE fails, or a conflict copy appears. No data was lost. A regression since 9bee4e9: of 900 random runs, 12 are new failures, one is repaired, and 164 fail in both builds.
- **Cause:** The error came from [clients5-14](clients5-14.md): `hasLoadedUnflushedData` asked for a read range, which empty data cannot give. The copy came from [clients5-2](clients5-2.md): a device that appended after another had emptied the file was judged as if it had replaced the version itself.
- **Fix:** Empty data counts as loaded. `consumedBase` in `vfs/load.go` records that one device has loaded and emptied a version, and that another has read the result.
- **Remains:** Of 3,000 random sequences of turns, 286 still get a needless error or copy; 302 did before, and 274 at 9bee4e9. All but 19 take no lock on the file itself. 13 passed at 9bee4e9. In the shortest ones, a device reads a flush that is no version yet ([clients5-1](clients5-1.md)), or an unflushed emptying looks like the start of a save.
- **Test:** `test/regression/run.py saves5-8`.
- **Test of the remainder:** `remaining/emptying_turn_under_lock_file_fails_close.py` is an expected failure. It covers the needless error.
