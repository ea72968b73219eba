# windows-5: writers of separate records get a conflict copy

- **Found by:** A model tester with a scripted Windows client.
- **Symptom:** Two computers each wrote and flushed records that the other never touched. The bytes were right, and there was a copy.
- **Cause:** A device's last version had been replaced at once and was not cached, so its next write could not be compared with that.
- **Fix:** If the device had the version that its handle was opened on, such a write gets a listed notice. That notice is still needless.
- **Test:** `TestDecide`, `test/regression/run.py windows-5`.
- **Expected failure:** `stale_saves/flushed_separate_ranges_get_needless_notice.py` shows what remains.
