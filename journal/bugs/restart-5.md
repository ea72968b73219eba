# restart-5: a restart moves a log's reader backwards

- **Found by:** a tester (a model).
- **Showed as:** a reclaimed handle had fewer rows than it had read.
- **Cause:** as [history5-1](history5-1.md).
- **Fix:** as there.
- **Test:** `restarts/restart_moves_log_reader_backwards.py`.
