# Proof for stale saves

A model's review found that each exemption which spared a needless copy also fitted some stale save. One rule replaces them: another device's bytes are replaced in silence only with proof that this device had them. [The manual](../docs/consistency.md#stale-editors) has the table.

## Tests

| Test | Covers |
|---|---|
| `TestEveryStaleSaveIsKept` | Seeded combinations of save styles, partial saves, deletes, streams, scans, reads, locks, flushes, restarts, reopened and merged handles, and earlier turns |
| `TestEveryDecisionMeetsTheTable` | `Decide`, for all values of the record, lock, handle, name and comparisons, with all values of each group of flags |
| `TestStaleEditOfRepetitiveTextIsNoProof` | Seeded edits of CSV-, DXF-, IFC- and XML-like rows |

## Cost

| Desktop matrix, 1,652 cells | df049876 | With the rule |
|---|---|---|
| Lost edits, missing copies, needless copies, needless reports | 0 | 0 |
| Notices in cells without a collision | 264 | 266 |
| Stale deletes with a notice, of 27 | 0 | 27 |

The later fixes for half reads, expired and late records and `.lck` files changed none of these counts in 1,658 cells: no needless copy, and 266 notices.

The matrix does not count auxiliary notices, has no real archives, and none of its users views two versions between saves. Those are where notices rise most.

## Attempts that failed

| Attempt | Result |
|---|---|
| Comparing a shared handle's unread writes with the current version | Needless copies in 23 of 300 cases of devices that take turns under locks. They are compared with the version that the handle was opened on |
| A notice for a delete of a version that was read just after a notification | 3 needless copies in one cell: the delete was a step of a save by an editor that reloads |

## What remains

- A device that has read the current version, and whose content shows nothing, gets a listed notice ([K16](bugs/K16.md)). A partial save of bytes that its handle has read gets an auxiliary one.
- So does a whole save that locks and reads everything, over a change that a colleague in its office made while it was open; and one in halves, all read, whose last a colleague's handle merges.
- A partial save is compared with the last two versions that its device has loaded, and a merged one with the last. With more, it gets at least an auxiliary notice.
- A handle that locks and reads gets a listed notice for a change from its own office.
- A save with no record, not even an expired one, gets a listed notice ([journal-2](bugs/journal-2.md)).
- Databases get a listed notice in three more cases: [saves9-1](bugs/saves9-1.md) and [saves9-2](bugs/saves9-2.md).
