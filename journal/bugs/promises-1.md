# promises-1, promises-2, promises-3: three promises that the product does not keep in full (open)

- **Found by:** a model's comparison of the manual's pages with each other. Their sentences were then narrowed, which is no fix. The manual has them again, with a link to the known issues.
- **promises-1:** A read-only handle is to read one version for its whole life. Its reads fail with `FILE_INVALID` once an open with its lease key gets a newer version (`CacheKey` in `vfs/vfs.go`), because the two share one client cache, which would mix the versions.
- **promises-2:** A save is never to wait for the bucket. In a pair whose standby has just failed, it waits for a conditional put, for up to 2 s. With a nearly full journal, a write waits up to 20 s for uploads.
- **promises-3:** A slow request is not to delay others. Requests with buffers over 64 KiB wait while stalled clients hold the budget, and a connection's later requests wait once its payload is at its limit.
- **Fix:** None was tried. The error prevents a mixed file, and the waits prevent two primaries, a refused save and unbounded memory.
- **Test:** `open_files/new_open_fails_older_read_handle.py` is an expected failure for promises-1. So are `object_store/save_waits_for_slow_store.py` for the full journal of promises-2, and `smb_protocol/slow_reads_delay_their_connection.py` for the connection's limit of promises-3. The failed standby and the stalled clients have no script.
- **Failed attempt (promises-1):** A new read-only open left the older handle valid. The script passed, and the scenario "one client cache never holds two versions" failed. It was undone.
- **Failed attempt (promises-3):** A READ that had waited 0.5 s no longer counted against its connection. The script and the tests of `smb` passed. It was undone because, by the code, one connection's slow reads
  could then hold all 384 MiB of buffers, and every user's large writes would wait. A fix must reserve the buffer after the fetch.
