# order-1: a delete or rename appeared before its client's earlier save

- **Cause.** The delete's put was made beside or before that of the save, and only its outcome was deferred. A put that loses to another site is decided, which releases that outcome.
  It happened in bulk, in a group, in the puts that a group embeds, and behind a colleague's save of the deleted name.
- **Fix.** The put of a delete or rename waits until the client's earlier saves have won (`uploader/removal_order.go`). Changes of one name with such a save between them get two puts,
  and embedded puts are made in the order of their first changes.

| Option | Verdict |
|---|---|
| Wait only if another site has saved the file within a minute | The [earlier fix](../contested-files.md), now deleted. It cannot foresee a first race |
| Defer the outcome until the lost save is stored again | Not built. That needs its gateway, and a stored change must appear within 30 s |
| Wait before the attempt | Not built. Later saves wait for that attempt, so a bulk of saves and deletes costs a commit for each file |
| Attempt at once in bulk, and delay only the put | Chosen. 100 saves alternating with 100 deletes appear within 10 s of the first, where a commit takes 4 s |

- **Wrong guess.** Only deletes seemed to need the early attempt. A rename's tombstone had got its own by being chained, so after 300 renames and 20 s, over 500 changes were pending instead of none.
- **Cost.** In bulk, deletes and renames take one more commit together, by calculation. If one waits for over 10 s, it is fenced, and later saves of that bulk appear before it.
- **Limit.** In bulk, a rename's new name can appear before that of an earlier rename that loses a race. Its old name stays until that is stored.
- **Tests.** `TestDeleteOrRenameWaitsForASaveThatMeetsItsFirstRace`, whose six cases fail without the fix, and `TestAlternateSavesAndDeletesAreStoredInParallel`.

## Behind a contested save

`TestRemovalsOfARacingBacklogAppearAfterItsSaves` stores random backlogs while another site saves the same files. It found two more ways, both in a put that was chained behind a contested save.

| Seeds that failed | Cause | Fix |
|---|---|---|
| 1 of 150 | The put named no predecessor at all | It names the uncontested one |
| 2 of 400, of which one was traced | The contested save had won, but its outcome was deferred, and no put named it | No removal is chained behind one. It waits until the save has won, and then names it |

Then all 400 passed. Eight are kept. Their goroutines race, so a seed does not fail in every run without the fixes.

`feed/rename_in_bulk_overtakes_losing_rename.py` is the expected failure for what remains.

**Failed attempt:** A rename's destination waited for the earlier destinations too. The expected failure then passed, but renames to backups became serial: on the slow store of [order-3](order-3.md), two styles went from 34 and 43 s to 79 and 62 s.
A run that included the 300 renames of `directory_order.txt` was stopped after 200 s. The change was undone.
