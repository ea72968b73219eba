# saves5-6: a rotation by another device discards a log's unflushed rows

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** After a `copytruncate`, the rows that the logger has not flushed are in no file and no report, and its CLOSE succeeds. Samba keeps them in the copy.
- **Cause:** A read-only handle gets the last version. `cutOffInterruptedSaves` in `vfs/interrupted_save.go` keeps no cut-off save of appends.
- **Fix:** Unflushed appends that no other writer has read become a cut-off save, which is reported. The logger gets no error.
- **Cost and limit:** Each such rotation makes a report. The rotated copy still lacks those rows.
- **Test:** `test/regression/run.py saves5-6`.
