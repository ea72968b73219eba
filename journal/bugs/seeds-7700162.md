# Seed 7700162: a save deletes a file that a colleague has swapped onto its temporary name

- **State:** Partly fixed, by the attempt below. Its scenarios are in `moved_aside_files.txt`. The cases under "Wrong guess" remain.
- **Found by:** `simulate --pairs` at 8f6d16ee, in 1 of 2,000 seeds. At e803a802 the seed passes without a fix, but the scenario below fails.
- **Symptom:** A save moved `x` to `x.sb-11/old`. Another office swapped that file with one that the saving user had written. The save then deleted `old`, with no copy.
- **Cause:** `wasSavedAside` excludes every version that was renamed, and every one that the device wrote. The rule for recent arrivals counts the device's own content as read.
- **Attempt:** In `wasSavedAside`, replace `version.MovedFrom != nil || isWrittenBy(version, client)` by `isOwnSave(version, client, own)`, and also return false if `version.MovedFrom` resolves to `formerKey`.
  The scenario below then got `plan (conflict B).dwg=own`, as did a save through a temporary directory. The linter and 8 related regression scripts passed.
  A new scenario first expected the swapping site in the name of a file that was tagged after the swap. That copy has the name of the data's author instead, and the scenario now says so.
- **Wrong guess:** The first scenarios began with `share plan.dwg v1`, so A moved its own save aside. They lose the file with the attempt too.
  `recordSave` sets `IsRenamedAside` only for data that the device did not write. A whole fix needs that mark for its own edits, which was not tried.
  By reading, the attempt also misses a swap if a colleague replaces the saved document before the delete, or if the name is a known backup's.
- **What cost the time:** `simulate --seed N` without `--count 1` ran 10,000 seeds, for 12 minutes. One of them failed, without the attempt. Its number and output were not kept.

This scenario fails with a sequencer and without, and also with `A.colleague` in place of `B` (whose copy is named after A). The tree lacks the copy.

```
C write plan.dwg v1
sync
A read plan.dwg => v1
A write notes.txt own
sync
A write 1.tmp v2
A rename plan.dwg old.tmp
A rename 1.tmp plan.dwg
sync
B rename old.tmp spare
B rename notes.txt old.tmp
B rename spare notes.txt
sync
A delete old.tmp
tree => notes.txt=v1, plan (conflict B).dwg=own, plan.dwg=v2
```
