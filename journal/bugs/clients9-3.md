# clients9-3: a write to a member's stream was deleted with the package's backup

- **Found by:** a model tester of clients.
- **Cause:** Both checks of a replaced directory compared only the data.
- **Fix:** A user's stream that races the swap, or that was written after the device's load, gets a conflict copy of its file.
- **Cost:** A user who has read only the stream, and drops it, gets a needless copy.
- **Tests:** `replaced_directories.txt`, which failed without the fix, and `directories/package_backup_discards_racing_stream_write.py`.
