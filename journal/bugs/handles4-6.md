# handles4-6: a restart brings back a removed directory

- **Found by:** a tester (a model), in a fix of [lead-14](lead-14.md) that was never released.
- **Showed as:** after a refused save, the removal of its directory and a kill within 5 s, the file returned with the directory.
- **Cause:** recovery lacked the timer's check of the directory.
- **Fix:** it has that check.
- **Cost:** none measured.
- **Test:** `restarts/restart_revives_removed_directory.py`, which the tester saw failing.
