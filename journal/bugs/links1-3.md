# links1-3: a slow store serialized direct uploads

- **Found by** the model tester links1, as a regression.
- **Cause:** The window of [storage-1](storage-1.md) took latency for congestion, and fell to one put.
- **Fix:** It keeps at least 4 MiB. It still does not grow while puts take over 2 s.
- **Test:** `slow_put_replies_serialize_uploads.py`.
