# core2-7: after a save from a fast clock, history is out of order

- **Found by** a model tester of the core. `versions` listed an old version first, and no time restored a deleted directory.
- **Cause:** Times were raised only along one name. A rename was not dated after its source, nor a directory's removal after its files.
- **Fix:** Both are, the removal by up to 24 hours.
- **Test:** `history/fast_clock_disorders_history.py`.
