# links1-8: uploads resumed late after a hang of the store

- **Found by** the model tester links1, as a regression.
- **Cause:** A request kept the doubled timeout of [core1-4](core1-4.md).
- **Fix:** A prompt response also shortens the timeouts of running requests, and the maximum is 30 s.
- **Test:** `upload_waits_after_store_hang.py`.
