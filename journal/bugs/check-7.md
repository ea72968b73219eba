# check-7: a save that is overtaken between its renames copies the version that it edited

- **Found by:** `sitefs-testbed check` with 1,000 faults at bc7138a, once with single gateways and once with pairs. Each run had one needless copy.
- **Symptom:** Two offices edit one version. The losing edit gets its conflict copy, and their common parent gets another. Nothing is lost.
- **Cause:** The save renames the loaded version aside, and the colleague's save arrives before the second rename. `protectRemoved` then copied the removed version unless the save was known to build on it.
  For a device that had also loaded an earlier version, the verdict is *ambiguous*.
- **Evidence:** The script gives the same two copies on real processes, and a stack trace in a scenario shows the caller. The logs of the two runs do not name the caller.
  In one, the gateway was paused within the save. In the other, it was catching up after a pause of 72 s.
- **Fix:** An ambiguous save makes no copy of a stored version that another gateway has judged its own save against: the next entry object is that gateway's, or the removal was a backup, whose tombstone passes the duty on.
  The result is then that of the colleague's save arriving before the first rename.
- **Tests:** `known/overtaken_save_makes_needless_copy.py`, and the scenarios about overtaken saves in `test/scenarios/testdata/verdicts.txt`. A run of `TestPromisesHoldDuringARollingUpgrade` had also failed with a copy that fits this bug.
- **A first version** trusted this gateway's own successor too, and lost a deleted version when a stale colleague in the same office created the name.
