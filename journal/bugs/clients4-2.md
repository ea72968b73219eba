# clients4-2: an overlapping overwrite gets a colleague's grant

- **Found by:** a model tester of the area `clients4`. A regression from [clients3-2](clients3-2.md).
- **Symptom:** A grant that Alice had set during her overwrite opened Bob's overlapping one, or was lost when his was cut off.
- **Cause:** Deferred metadata belonged to the file.
- **Fix:** It belongs to the overwrite's working copy, and another device's truncation of that copy drops it.
- **Test:** `test/regression/run.py clients4-2`.
