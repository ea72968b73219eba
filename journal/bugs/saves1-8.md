# saves1-8: a save in place goes on after a lock has refused one write

- **Found by:** a tester (a model).
- **Cause:** an update that skips a locked record sends the same requests, and must be saved. The replaced version is reported.
- **Test:** `conflicts/lock_conflict_mixes_save_in_place.py` shows the mix, as an expected failure.
