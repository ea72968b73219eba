# check-4: a restart after a kill within a save took 15 to 30 s

- **Found by** the fault check on real processes.
- **Cause:** A starting gateway waits for each pending name that has another head in the store, since on an old disk its saves were stored long ago. It waited for the put.
  The uploader holds that put while the same client's save of this or another file is unfinished, and no client could finish it before the share opened.
- **Fix:** The wait for a name also ends once the uploader has found that its changes are unstored and keep the name (`HasDecidedRace`). The holds are unchanged, so other sites still see no gap.
- **Test:** `test/scenarios/testdata/restart_within_save.txt`, where the start took up to 12.9 s without the fix.
- **Cost:** None.
