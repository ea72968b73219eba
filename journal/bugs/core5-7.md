# core5-7: an append beside the open write of a colleague switches off the conflict copy

- **Found by:** A model tester of the core.
- **Symptom:** A colleague in the same office has written through an open handle, unflushed or flushed under a lock. A stale device appends a row, and the colleague closes. The next stale save of that device replaces the edit with no copy or report.
- **Cause:** The sealed version names the appending device as its author. `recordSave` in `vfs/save_record.go` judges only the base, so the record names data that the device never read.
- **Fix:** A draft records that a partial write has kept writes of another device that its client has not loaded. The device's load record then stays stale, as after an append to a version that it has not loaded.
- **Test:** `databases_and_logs/append_claims_colleagues_open_write.py`.
- **Costs and limits:** That device's next save of the whole file makes a conflict copy unless it loads the file first.
