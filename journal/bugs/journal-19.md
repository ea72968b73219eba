# journal-19: some handles are not reclaimed after a restart

- **Found by:** a model's reading of the journal.
- **Showed as:** the reconnect of a handle with 300 locks, or with a failed write, is refused.
- **Cause:** beyond 256 locks a handle had no record, to bound the cost of a LOCK. A failed write and a directory's stream are reasons to refuse.
- **Fix:** the record with more locks is stored 1 s after a change, and at a stop. Its cost was not measured. `restarts/restart_refuses_handle_with_many_locks.py` failed before.
- **Still open:** a kill within that second, a directory's stream, and a failed write, whose refusal the scenario `a refused write is not forgotten` demands. `restarts/restart_refuses_handle_with_failed_write.py` is an expected failure.
