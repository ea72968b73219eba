# journal-19: some handles are not reclaimed after a restart

- **Found by:** a model's reading of the journal.
- **Showed as:** the reconnect of a handle with 300 locks, or with a failed write, is refused.
- **Cause:** beyond 256 locks a handle had no record, to bound the cost of a LOCK. A failed write and a directory's stream are reasons to refuse.
- **Fix:** the record with more locks is stored 1 s after a change, and at a stop. Its cost was not measured. `restarts/restart_refuses_handle_with_many_locks.py` failed before.
- **Then still open:** a kill within that second, a directory's stream, and a failed write, whose refusal the scenario `a refused write is not forgotten` demands. `restarts/restart_refuses_handle_with_failed_write.py` showed that.
- **Second fix:** a refusal that changed no byte, as for a lock, a limit or the backlog, is recorded with the session. The handle is reclaimed, and its save fails until the write is repeated. That script and `TestRefusedWriteOutlastsRestart` failed before, and the scenario now demands the failed FLUSH and CLOSE. No cost was measured.
  A write that the journal has failed may be in the buffer in part, so its handle is still refused.
- **Expected failure:** `restarts/restart_refuses_handle_of_directory_stream.py` shows what remains.
