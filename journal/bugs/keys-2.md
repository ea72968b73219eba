# keys-2: an office that reached a sequencer but not the bucket stopped uploading

- **Found by:** a model tester.
- **Cause:** only a direct read made the feed current, and uploads wait for that after an outage.
- **Fix:** [an append through the sequencer](../gateway-keys.md#uploads-without-the-bucket) makes it current too.
- **Test:** `outages/office_without_bucket_stops_uploading.py`, which fails with 5c889882.
- **What remains:** after a restart of the gateway or of the sequencer, uploads wait for the bucket.
