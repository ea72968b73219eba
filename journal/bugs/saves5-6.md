# saves5-6: a rotation by another device discards a log's unflushed rows

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** After a `copytruncate`, the rows that the logger has not flushed are in no file and no report, and its CLOSE succeeds. Samba keeps them in the copy.
- **Cause:** A read-only handle gets the last version. `cutOffInterruptedSaves` in `vfs/interrupted_save.go` keeps no cut-off save of appends.
- **Fix:** None yet.
- **Test:** `test/regression/run.py saves5-6`.
