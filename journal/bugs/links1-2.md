# links1-2: a pinned model lost its pin to its backups

- **Found by** the model tester links1, as a regression.
- **Cause:** The budget of [storage-7](storage-7.md) counted shared chunks once for each file.
- **Fix:** Beyond that budget, a file is still pinned while the pinned bytes in the cache leave room. Unstored saves are admitted before they count there, so a backlog can take the cache over its limit once.
- **Test:** `TestFilesThatShareChunksAreAllPinned`, and `backups_displace_pinned_file.py`.
