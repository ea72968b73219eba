# kill-1: a kill lost a write that Linux had closed (partly fixed)

- **Found by:** a model's review of 9e351ba.
- **Cause:** The kernel deferred the CLOSE under handle caching.
- **Fix:** [A write is answered only once its client must send its CLOSE](../leases-and-publication.md#second-design-no-answered-write-behind-handle-caching). If two descriptors share one handle, the first `close()` sends nothing; that write is reclaimed or becomes a cut-off save.
- **Test:** `test/regression/run.py kill-1`.
- **Still open:** If the other descriptor is closed before the reconnect, no CLOSE is ever sent. `linux_client/linux_kill_loses_write_of_shared_handle.py` is an expected failure.
- **Why it stays:** A trace of that script has CREATE, one WRITE, and after the restart no request for the file. A program that writes the first part of a save and fails or is killed while the gateway is down sends the same.
  Whatever publishes the one publishes the other, and unreclaimed writes must never become the current version. The writes are kept as a cut-off save.
  A prototype that closed unreclaimed persistent handles 1 s after their client's return did not change the script's result. Why not was not found out.
- **Second fix:** A cache with a writable open that sends no write for 10 s loses handle caching, so it cannot hold a closed save for longer (`cached_write_and_close_have_no_timeout.py`).
  Saved appends extend that by 10 s at a time, so an active log keeps its cached handle.
- **Second attempt, undone:** Saving each Linux write in place before its reply, as for a log. The script passed. But `linux_deferred_close_publishes_half_save.py` failed: the other office got a file with half of each version.
  Four tests of lost handles failed too, such as `TestSecondOpenCannotSendCachedWritesOfLostHandle`.
