# temporary-clock-1: two temporary files with one creation time

- **Symptom:** In a 1,000-fault check of 81e9f53a, seed 8840996169199946167, two offices saved different documents through `~WRD0000.tmp`. The loser's rename did not find its file. The edit stayed in that file's conflict copy.
- **Cause:** The index shows that both files had the same creation time, since the offices share one machine's clock and created them within one tick of it. `findOwnTemporaryCopy` takes equal creation times for one document that both offices edited, and so does not follow the copy. 5c889882 has the same rule.
- **Not fixed.** The copy records both document IDs, which differ here. Using them would also change the outcome for two saves by delete and create of one document with such a name, and that was not tested.
- **Test:** None.
