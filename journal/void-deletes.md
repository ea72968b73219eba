# Deletes that a remote save makes void

[The three-way merge](three-way-merge.md) has since replaced this design.

## Problem

A remote save survives a pending delete, and the view shows it at once. The audit found a site that showed its own save, deleted it, showed
another site's save, and later stored its own as the head. Other sites saw the two in the opposite order.

The simulation could not see this: it checked only that no read returns an ancestor, and only on names that are never deleted. With a name that is also
deleted and renamed away, and one order graph over all sites and the store, 5 of 8,000 seeds failed. Scenarios then showed two more results of the same cause:
a remote save lost its name to a save that had been renamed away, and editing a remote save that showed through made a needless copy of it.

## Options

| Option | Verdict |
|---|---|
| Do not show the remote save until the queue is stored | Hides it for over 30 s behind a large rename |
| Journal a mark when it shows through | A write on the feed's path; see `local-view-and-uploader.md` |
| Keep one queue, and forbid only the put of an early prefix | The base and the prerequisites must be handed on, and the needless copy stays |
| Split the queue into lineages by the bases that changes already record, and never put a void one | Chosen. No format change |

A lineage is void if it ends with a tombstone and another gateway has stored a save since its base. That must stay true once it has been true, so it also
holds for the remote save's tombstone. A void lineage is retired. Its saves become a conflict copy only if a backup is all that holds them, or to break a dependency cycle.

## Wrong guesses

| Guess | What happened |
|---|---|
| A queue that is blocked for 1 s is in a cycle | After an outage everything is that old, so each renamed save got a copy. Now the rename's destination must be blocked too |
| The destination is blocked only by changes before it | A chained attempt includes later saves, which deadlocked |
| A tombstone always names the version it replaced | The collector removes that, and the lineage stopped being void |
| One search of the stored versions covers a name | It covered one lineage, so an old disk stored a deleted save again |

## Costs

A save that is deleted before it is stored does not reach the history if another site has saved the name meanwhile, even if that site has deleted it too.
A save in several steps over an unstored one, just after a remote save and delete, can make a copy that it did not make before; those saves did collide.
A save that follows a void delete is checked against the remote version only at acknowledgement, so a version that shows through counts as just arrived.
