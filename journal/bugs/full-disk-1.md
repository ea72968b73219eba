# full-disk-1: a killed gateway did not start on a full disk

- **Found by:** a model tester.
- **Symptom:** The gateway never opened its share or stored its saves, and logged about 5,000 errors a second.
- **Cause:** Pebble opens only once it has written its log to a table, and repeats a failed write at once. Tables never got the reserve.
- **Fix:** A start with less than 16 MiB free releases the reserve, and a failed write of a table waits 100 ms.
- **Cost:** None measured.
- **Remains:** If another program has taken the reserve's space too, or the logs need more, the gateway starts once the disk has space.
- **Test:** `damage/gateway_does_not_start_on_full_disk.py`, which failed without the fix.
- **Expected failure:** `damage/gateway_does_not_start_without_reserve.py`.
