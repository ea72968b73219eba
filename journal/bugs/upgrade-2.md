# upgrade-2: the upgrade from df049876 refuses write handles

- **Found by:** a tester (a model).
- **Showed as:** after a stop, an upgrade and a start, the reclaim of a write handle fails, and its unflushed writes are a cut-off save.
- **Cause:** df049876 has not recorded what a session has read, merged or written unchanged. It guessed that from the bytes, which [caused 17 losses and wrong results](../session-state.md).
- **Why it stays:** nothing can record those facts afterwards, so a reclaim would need that guess. It was not built.
- **Test:** `upgrade/upgrade_refuses_write_handle.py`, an expected failure.
