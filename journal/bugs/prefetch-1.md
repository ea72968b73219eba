# prefetch-1: a crawler subscribes its office to its first files (open)

- **Cause:** A device counts as scanning only after a quarter of the cache or 16 GiB. See [browsing](../browsing.md#headers-and-scans).
- **Expected failure:** `cache/crawler_subscribes_to_its_first_file.py`.
