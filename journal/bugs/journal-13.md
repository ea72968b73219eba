# journal-13: an update under a lock or share mode is published after a pause (open)

- **Found by:** a model's reading of the journal.
- **Showed as:** a program flushed the first of two pages and paused for 24 s. Another office read that half.
- **Cause:** a flush stays hidden for only 20 s after the last write.
- **Tried and undone:** hiding it for as long as the lock or share mode lasts. The script passed, and the scenario `an exclusive file that stays open appears after each save` failed. It sends the same requests, as InDesign does for a finished save.
- **Test:** `open_files/half_of_locked_update_is_published.py`, an expected failure.
