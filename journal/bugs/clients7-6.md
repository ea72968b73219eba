# clients7-6: watchers were not told when a save brought a name back

- **Found by:** a model tester of clients.
- **Cause:** The save of an open file was always a modification.
- **Fix:** If the name is absent, it is an addition too. No cost was measured.
- **Test:** `smb_protocol/watcher_misses_file_that_save_brings_back.py`, which failed without the fix.
