# flake-1: a lock file that is made on an early outcome counted as older than it

- **Found by:** CI's sample of the desktop matrix, in 3 of 31 runs, and traced by a model.
- **Symptom:** Offices that took turns at a document with a lock file got a needless copy, even 10 minutes later.
- **Cause:** A lock recorded only the feed position. A version that is shown as an early outcome gets a later sequence, so the load under that lock did not count.
- **Fix:** The lock also records the save IDs of its directory's early outcomes. `Position + 1` would be no fix, since the outcome can land in any later batch. It costs 8 bytes for each such outcome.
- **Test:** `TestLockFileAfterAnEarlyOutcomeMakesNoCopy` and `stale_saves/early_outcome_makes_needless_copy.py` fail without it. A second test shows that an earlier lock still gets its copy.
- **The other comparisons of positions, by reading:** `SeenSequence`, `AcceptSequence`, a split's position and the position after an unclean restart take an early outcome for unseen, which restricts access or keeps a copy.
  `sitefs status PATH` can say that a site has an early outcome once that site has applied the next batch, until the outcome is in the feed.
