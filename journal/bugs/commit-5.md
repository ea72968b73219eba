# commit-5: downloads that each deleted a sidecar were stored serially

- **Found by:** a model, while it tested [commit-1](commit-1.md).
- **Cause:** A group took the sidecar's save but not its delete, which needed a second put.
- **Fix:** In bulk, a group also takes the delete of a file that is not stored yet. No cost was measured.
- **Test:** `TestBatchWithDeletedSidecarsAppearsWithin30Seconds` failed without the fix, and now takes 11 s of virtual time.
