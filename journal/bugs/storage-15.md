# storage-15: pinned files that changed while the disk was low were never fetched

- **Found by** the model tester of storage. They were unreadable in a later outage.
- **Cause:** The cache drops what it has no space for, and the fetch still succeeds, so the pin counted as done.
- **Fix:** A pinned name is retried every 5 s until its content is cached. While the disk has no space, nothing is downloaded and the previous content stays pinned.
- **Test:** `pin_not_fetched_after_low_disk.py`.
