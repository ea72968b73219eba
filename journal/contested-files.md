# Freshness in a directory with contested files

## Problem

Three sites, one directory at 22 saves a second, no sequencer and a store latency of 300 ms gave 94 to 427 reads that were over 30 s stale, with no fault and under one core.
A commit takes about 4 s there, so a save may wait for at most seven in series. [The order of a client's changes](directory-order.md) and the queue of each name,
which all clients share, made every file wait for the busiest one.

`TestBusyDirectoryStaysFresh` is that load in one process, on a simulated clock. A seed takes 5 to 15 s, so each idea could be tried on five. It reports the oldest pending change
of the files that are edited in turns (*serialized*), of those that collide (*contested*), and of what no client sees, such as history (*invisible*).
Printing each pending change with its prerequisites every 2 s found the causes. Its goroutines race, so the figures of one seed vary by a few seconds.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| A save waited for its client's earlier save of a file in conflict, which needs up to ten commits | After 2 s it marks that file's changes as contested, and overtakes them | `TestOnlySavesOvertakeAContestedSave` |
| A delete or rename did overtake such a save: a loser left the order, and a winner's copy looked like a cycle | Contested changes keep their client, in an index that only deletes and renames read | The same, and `TestAttemptedRenameWaitsForASaveThatWinsARace` |
| A tester then showed two more ways. The delete went ahead once the save was attempted, or once it was moved to the history because only a later save had won | It waits for the outcome if another site has saved the file within a minute. The later save overtakes the delete instead. That missed a first race, so [it now always waits](bugs/order-1.md) | `TestDeleteInBulkWaitsForASaveOfAFileThatAnotherSiteIsSaving`, `TestDeleteBetweenTwoSavesWaitsForTheOneThatWins` |
| In a backlog, each of a client's ordered puts had its own commit, because a chain sends its first puts again | Such a put waits 100 ms for its successor to carry it, so up to 16 go once in one chain | `TestOrderedBacklogSharesCommits`: 12 files appear within 8 s instead of 27 |
| A put of only history lost for as long as a nearer site kept saving, never got a turn between its own site's puts, and waited for the copies of all later superseded changes | After two lost puts, or 5 s behind its own site's saves, it becomes a deleted file at the hashed conflict name. A prefix is stored once it is ready | `TestHistoryOfABusyFileIsStoredInBoundedTime` |
| Each copy waited 3 s for earlier names, and planned again every 100 ms | Only a copy of a save that another site may have seen waits, and it is woken by events | None. It gains little in the model |

The oldest pending change in five seeds, in seconds:

| Code | Serialized | Contested | Invisible |
|---|---|---|---|
| 9e351ba | 32-60 | 38-88 | 65-122 |
| All fixes, and one resolver for each intent | 15-24 | 27-35 | 27-40 |
| Without overtaking | 25-31 | 24-56 | 31-56 |
| Without carried chains | 14-30 | 29-37 | 25-46 |
| Without the fixes of history | 15-34 | 35-64 | 73-91 |
| With every copy waiting for earlier names | 16-27 | 26-43 | 29-40 |

On real processes, three runs of the case above had no stale read.

## Options for the order

| Option | Verdict |
|---|---|
| Put at once, and defer the outcome until the contested save is stored | Not built. A stored change must appear within 30 s, and a deferred outcome blocks every site's next put at its name |
| No order for any save older than 10 s | Not built. After each outage, a database would lose the order with its journal |
| Saves overtake only a file in conflict | Chosen. Other sites already saw that state whenever the save lost its race. The 2 s keep the strict order in a healthy cluster |
| Contested changes do not wait for their own predecessors either | Built and dropped. Serialized files: 17-31 s instead of 15-28 |

## Wrong guesses

| Guess | What happened |
|---|---|
| It is enough to release a change once its put has lost | Serialized files: 21-32 s instead of 32-60. The nearest site never loses a put, but its busy file waits for the copies that its own stale editors cause |
| A copy should count the names that it passes as lost, and a save should not win twice while its first copy is unstored | Contested files: 28-35 s with both, 28-36 without. Both were dropped, so the names of copies are as before |
| The races for conflict names cause the needless copies | They come from the verdict of an overtaken save, [check-7](bugs/check-7.md), and need no overload |

## What remains

A contested file's own save can still be pending for over 30 s at this latency. That is rarely a stale read, because its name keeps getting other sites' saves.
A copy needs at most four puts, and a save at most three before it becomes a copy.

Below 16 names, a client's puts stay in series, which takes 30 s if the store needs 2 s for each. With one new file a second at random intervals, the oldest was 36 to 38 s old.
Waking the waiting puts once the client is in bulk made that 33 s. Chains of at most five puts gave 28 to 30 s, but cost more commits without a sequencer, and were not kept. [Groups](store-throttling.md#ordered-puts-on-a-slow-store) solved it.
