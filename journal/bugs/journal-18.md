# journal-18: a client's cache can hold a closed save

- **Found by:** a model's reading of the journal.
- **Showed as:** a modelled client with write and handle caching closes a file, sends nothing and crashes. The file has its old content.
- **Cause:** an open that does not overwrite gets both for up to 10 s. See [leases](../leases-and-publication.md), where an earlier break failed 8 smbtorture tests.
- **Why it stays:** a handle without handle caching cannot be durable, so every such editor would lose its handle in a restart.
- **Test:** `open_files/cached_closed_save_is_lost_with_its_client.py`, an expected failure.
- **Tried and undone:** no handle caching for any writable open of another client than Linux. The script passed, and 11 tests of `smb/files` failed, among them `TestDurableHandle` and `TestReconnectRepeatsExpiredBreakOfWriteCaching`.
