# handles4-2: a rerun after a cut-off overwrite cannot append

- **Found by:** a tester (a model), in a fix of [clients6-14](clients6-14.md) that was never released.
- **Showed as:** a job wrote a new header and appended the same rows, and that write failed in every run.
- **Cause:** the cut-off save was compared with writes to any later version.
- **Fix:** it counts only until the file has other data.
- **Cost:** none measured; see [handles4-14](handles4-14.md).
- **Test:** `interrupted_saves/rerun_after_cut_off_save_cannot_append.py`, which the tester saw failing.
