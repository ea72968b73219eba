# seeds-1, seeds-2: failures of the simulation (seeds-2 is open)

- **Found by** a sweep at 8072353, of seeds that no fix was made with.
- **seeds-1.** In 1 of 40,000 seeds, 200022170, a pending save hides a stored conflict copy for over 30 s. It was a deadlock: a tombstone and a restored file lost their name, and a stored copy already held that file.
  Such a queue waited until all of it was ready, but a mkdir between the two waited for the tombstone. Now the ready part up to a tombstone is retired first.
  The seed passes with only that change, and `TestDirectoryIsStoredBetweenTheChangesOfARedundantCopy` fails without it.
- **seeds-2.** With pairs, 20 of 9,763 seeds make a needless conflict copy. Of the 300,000 seeds of [the previous sweep](../pairs.md#last-sweep), none did, so the fixes caused this.
  Traces of similar seeds point to the guard of [pairs-1](pairs-1.md) after a takeover, together with [K17](K17.md). These 20 were not traced. Both rules stay, since they prevent lost edits.
- **Test.** `pairs/new_client_guid_after_takeover_makes_copy.py` is an expected failure for seeds-2.
