# storage-19: an undone delete lost its pin

- **Found by:** A model tester of storage.
- **Symptom:** A pinned file that returned after a failed save was evicted.
- **Cause:** `restoreDeleted` did not tell the pins.
- **Fix:** It does.
- **Test:** "a pinned file that returns after a failed save is pinned again" in `test/scenarios/testdata/fallback.txt`.
