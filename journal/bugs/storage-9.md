# storage-9: a read under a download limit made the store unreachable

- **Found by** the model tester of storage.
- **Cause:** Arriving bytes were no sign of life for the monitor.
- **Fix:** Those of a successful response are.
- **Test:** `test/regression/network/download_limit_fails_reads.py`.
