# kill-1: a kill lost a write that Linux had closed (partly fixed)

- **Found by:** a model's review of 9e351ba.
- **Cause:** The kernel deferred the CLOSE under handle caching.
- **Fix:** [A write is answered only once its client must send its CLOSE](../leases-and-publication.md#second-design-no-answered-write-behind-handle-caching). If two descriptors share one handle, the first `close()` sends nothing; that write is reclaimed or becomes a cut-off save.
- **Test:** `test/regression/run.py kill-1`.
- **Still open:** If the other descriptor is closed before the reconnect, no CLOSE is ever sent. `linux_client/linux_kill_loses_write_of_shared_handle.py` is an expected failure.
