# seeds-9: a renamed file is under no name in the bucket

- **Found by:** the simulation with `--pairs` at bc7138a, seed 920001639. Not shown on real processes.
- **Symptom:** An office renames a file three times and another file onto its first new name, while two other offices rename and save those names. The second file's put replaces the first before that is stored under its last name.
  The seed stops there, so it does not show whether the file returns.
- **Cause:** When a save cannot become the head and has been renamed, `SupersedePrefix` repeats its tombstone under a new change ID. If the rest of the queue lost a second race, that duplicate stood
  between a later save and the tombstone of its rename. The save then counted as removed, and was retired before its destination was stored, which released the put that waited for it. It needs no pair.
- **Fix:** Such a duplicate is retired once its own destination is stored (`findDetachedTombstone`).
- **Test:** `upload_cycles.txt`, where a third office finds the edit under no name without the fix.
- **Cost:** If the renames form a swap, a conflict copy ends their cycle, as in other swaps that lose a race.
