# check-7: a save that is overtaken between its renames copies the version that it edited (partly fixed)

- **Found by:** `sitefs-testbed check` with 1,000 faults at bc7138a, once with single gateways and once with pairs. Each run had one needless copy.
- **Symptom:** Two offices edit one version. The losing edit gets its conflict copy, and their common parent gets another. Nothing is lost.
- **Cause:** The save renames the loaded version aside, and the colleague's save arrives before the second rename. `protectRemoved` then copies the removed version unless the save is known to build on it.
  For a device that had also loaded an earlier version, the verdict is *ambiguous*.
- **Evidence:** The script gives the same two copies on real processes, and a stack trace in a scenario shows the caller. The logs of the two runs do not name the caller.
  In one, the gateway was paused within the save. In the other, it was catching up after a pause of 72 s.
  A run of `TestPromisesHoldDuringARollingUpgrade` on a loaded machine has also failed with one copy that fits. Its one traced failure had [another cause](check-8.md).
- **Test:** `stale_saves/overtaken_save_makes_needless_copy.py`, and `overtaken_saves.txt` in the scenarios.
- **Failed attempt:** 88163a4 made no copy of a stored version that another gateway had judged its own save against. If that verdict was ambiguous too, two stale editors beside scanners
  then left a colleague's edit under no name ([saves7-1](saves7-1.md)). Their evidence equals that of this case, and a needless copy is the smaller harm, so the change is undone.
- **No evidence separates the two:** In both scripts each saver has loaded two versions, and no content derives from another. The check's files are key streams too. For a document whose content shows its parent, the verdict is current and there is no copy.
- **Second failed attempt:** 188619f0 made the copy only after [two loads with no save between](../unproven-saves.md#the-common-parent-of-an-overtaken-save). Both scripts passed, but a real collision lost its copy, so that is undone too.
- **Confirmed in the check:** The log now gives the evidence for each copy. The needless copy of a run with four sites had `evidence.record=both evidence.has_raced=true`.
- **Partial fix:** No verdict changes, but the race is rarer. A feed update that gives a name to another office's version waits up to 250 ms if a save has just vacated that name. Each result is then one of a slower link.
  With 150 ms between the renames on real processes, 4 of 4 runs made the copy before, and 0 of 4 after. Two cases of `overtaken_saves.txt` fail without it. Its effect on the whole check was not measured.
- **Cost:** Such an update, and those behind it, appear up to 250 ms later. Each vacated name delays one update at most.
- **Remains:** A save with over 250 ms between those steps, as on a saturated gateway.
