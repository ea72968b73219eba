# history11-1: a protected pair's successor lacks a large file that was just stored

- **Found by:** a model tester. df049876 has it too.
- **Promise:** [pairs.md](../../docs/pairs.md#is-the-office-protected) says that the standby of a protected office has every save, the index and the cache.
- **Shows as:** write 70 MiB at the primary, drain, see that `pair status` says protected, kill the primary, and cut the successor off from the store once it serves. A read of the file fails with `UNEXPECTED_NETWORK_ERROR`. The save is in the bucket.
- **Probable cause:** `itemSender` copies new cache items in the background, and `IsCopyingCache` covers only a link's first scan.
- **Test:** none, since the kill races that copy. These steps failed in 3 of 4 runs, and on df049876 in 3 of 4. They passed with 1 MiB, and with 20 s before the kill (one run each).
- **Fix:** none was tried.
