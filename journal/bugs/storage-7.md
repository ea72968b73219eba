# storage-7: a growing pin filled the disk

- **Found by** the model tester of storage.
- **Cause:** Only the `pin` command checked `cache.max_size`.
- **Fix:** Pinned files share that budget (`pin/budget.go`). A file that does not fit is not pinned, so its pin shows as incomplete. Eviction frees a removed pin's adjacent files in one round. The test also showed that a stored save could be evicted just before its pin was set, so `Promote` sets the pin first.
- **Test:** `TestGrowingPinStaysWithinTheCacheLimit`.
- **Cost:** The cache's limit outranks the promise that future files stay cached.
