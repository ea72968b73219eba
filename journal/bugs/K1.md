# K1: a save replaces a version whose conflict copy is gone

- **Found by** the simulation, seed 100504464.
- **Cause:** A user renamed a conflict copy onto the original. An old disk then stored its pending save again, because the bytes were equal and the history had been collected. The head had its old save ID again, so another site's pending save saw no race.
- **Fix:** A replayed save that may have been stored yields to a head with equal content.
- **Test:** `TestOldDiskDoesNotRepeatASaveThatOthersAreBasedOn`.
