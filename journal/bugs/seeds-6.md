# seeds-6: an old and full disk stored a save's delete before it undid it

- **Found by:** the simulation, with seed 2589 at b60099f and 9bee4e9.
- **Symptom:** A file was deleted at other offices, and returned 3.6 s later with the same content. Nothing was lost.
- **Cause:** The disk image was taken between the delete and the create of a save. A full disk postponed the undo of that delete for 36 s, and the uploader then stored the tombstone and the undo separately.
- **Fix:** The uploader holds a tombstone whose undo waits for disk space (`holdForUndo`).
- **Test:** "a delete is not stored while its undo waits for disk space" in `recreate.txt`, which failed in 3 of 8 cases without the fix. The seed passes too, but its schedule has changed.
- **Limit:** The tombstone is not held if another change waits for it, or if the full disk delays the start-up check by over 10 s, because only uploads may free the space.
- **No expected failure:** With a save of another file after the delete, the scenario of this fix left the name missing at another site in 24 of 30 runs. Two variants did so in 27 and 17 of 30.
