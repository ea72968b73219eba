# storage-8: direct downloads never ended on a slow link

- **Found by** the model tester of storage.
- **Cause:** Each request had 50 s, however many shared the link.
- **Fix:** That timeout counts from the last received byte.
- **Test:** `test/regression/network/download_livelock_without_relay.py`.
