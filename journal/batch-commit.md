# One commit for a client's batch

**State: built, simulated and measured, but not in the product.** The commit "Commit a client's bulk work in batches, with late saves passing only blocked ones" has all
of it, and its successor reverts it. Revert that successor to go on. There, batches take over from 16 pending names in format version 6, beside groups and chains.

## Problem

Order applies to each step of a client's work, so dependent changes cost a round trip each: 4 to 17 files a second, against 900 for independent ones. Groups, chains and the search
for cycles are partial cures, and the search [has stopped an office](bugs/stress-1.md).

## Design

| Step | Code | Rule |
|---|---|---|
| Cut | `putbatch.Cut`, `uploader/batch_steps.go` | A **stream** is one client's changes in a directory. Its task takes a prefix of it, and of the streams that renames or shared names connect, of at most 2,048 names and 6 MiB. The prefix splits no rename and no save. Unfinished saves stay behind only if they overlap for 64 steps. A save that has waited 10 s passes a blocked step, but no delete does, and no database its journal |
| Reduce | `putbatch.Reduce` | One put, a **member**, for each name, with the skipped saves as history. Members that a rename connects share a component, and a removal counts the saves before it. Both steps are pure and hold no lock: 8 ms for 2,048 renames. Locks are taken for 64 names at a time |
| Journal | `uploader/batch_commit.go` | Each member gets its attempt, with the batch's ID, before anything is sent |
| Store | `feed/batch_execution.go` | `put-batches/ID` holds all entry objects, and one intent names their keys and ETags. The key is written once: the object, or a **cancellation**. No put precedes the object. So either anybody can make all the puts, or none is ever made |
| Put | the same | A sequencer, the gateway and a resolver run one function, also at once. Each conditional put decides its own file's race. `BatchProgress` records carry the heads |
| Apply | `namespace/apply_batch.go` | A member is open, **held**, **lost** or done. The held outcomes apply together once none is open or lost. After 10 s an overdue record applies those that no component or earlier save ties to an unfinished one |
| Races | `uploader/batch_follow.go`, `batch_resolver.go` | The gateway resolves a lost member with today's merge. A repeated put keeps the batch's ID, so it applies with the batch. After 10 s any resolver does so from the object: it repeats the put over a fence or a delete, or stages a conflict copy as its own pending change, which gives today's name, ACL and removal of duplicates |
| Restart | `feed.ResumeBatch` | An attempt with a batch's ID completes or cancels that batch |

No put can replace a held outcome, because no index shows it. So the first head in the feed decides a member, and a slow resolver cannot take a later save for a loss.
The batch's row is an intent at a key that no file can have. Snapshots, digests, the resolvers' schedule and the collector's barrier therefore needed no change.

| Rejected, by argument | Why |
|---|---|
| A ring of `Version.predecessors`, with no new record | A put that loses splits the ring, and its arcs apply apart |
| The apply function names a loser, as an adoption | Content would stay in batch objects, which collection, backups and history would have to know |
| An executor repeats a put over a fence by itself | It can follow the batch's end, and then no intent reveals it |
| A permanent row for each batch's ID, against late repetitions of its intent | One row for each save with a backup. An intent is ignored instead if none of its puts can still win |
| Copied content inside the batch object | 5,000 renamed sheets of 100 KB would need 60 batches. The executor reads it before it stores the object instead |

## Measurements

`sitefs-testbed scale-bulk`, from the last acknowledgement until another site lists all. **One run each,** with the whole cluster on three cores of a machine at load averages of 60 to 230.
"Before" is a model tester's figure for 5c889882, with another tool.

| Case | Before | Batches | Target |
|---|---|---|---|
| 400 saves with `.bak` by two programs | over 30 s | 0.46 s | 1 s |
| Renumber 500; 5,000 | 29 s; 290 s, extrapolated | 0.60 s; 1.08 s | 1.5 s; 4 s |
| Swap 2,000 through one temporary name | 17 s for 40, with this tool | 0.57 s | |
| Renumber 200, bucket only, 100 ms store | over 100 s | 5.7 s | 10 s |
| Backlog: renumber 5,000 with a collision; the slowest save elsewhere | over 150 s for that save | 9.9 and 11.3 s; 0.04 and 0.13 s | 0.2 s for that save |
| Backlog of 4,000 files with a log | 78 s | 14.7 s; 10.9 s with 1,024 saves in a put instead of 256 | **4 s, missed** |
| Backlog of 12,000 files | 22 s | 16.7 and 21.0 s | **7 s, missed** |

A backlog's batches are serial: build, sync, send, put, retire. In a profile of one, the gateway used a quarter of a core. Time under locks with 100,000 changes was not measured.

Without batches, counting a small upload as 16 KiB instead of 64 took 6,000 files on a 300 ms store from 19.8 and 22.9 s to 17.3 and 16.9 s. That is in the product.

## The model

`simulate --bulk` runs the production gateways and sequencers. One client renumbers, rotates through a reused temporary name, saves with backups, archives, and rewrites a log. A colleague edits, deletes and rotates
the same files, and fences them. Requests are lost, late and duplicated. Before a drawn put of any object, the gateway and both sequencers are lost for good, lose power, pause or are cut off; or one key hangs.
At each feed batch, a third site must show every content that it has shown, no delete before an earlier save, and without a colleague a growing prefix. A batch with one stored put must appear in 30 s. At the end
nothing is lost, no save has two copies, file IDs have stayed, and repeated intents change nothing. `TestBulkWorkFailsWithoutEachRuleOfBatches` removes 15 rules, and a seed fails for each.

| The model and the other seeds found | Fix |
|---|---|
| A swap lost one file's ID, since one outcome replaces the other's source | Outcomes resolve against the entries that their batch has replaced |
| A late intent opened its batch again after the collector had removed the tombstones, and a file came back | The intent has its gateway's position, and absent names count as decided after a later collection |
| A resolver repeated a put over a delete, behind a version that the put's own site had shown later | It makes a copy if any other save came in between |
| Queues that had moved to conflict names formed cycles with their stream | They are members too |
| A save through a temporary directory showed its gap once the directory was gone | The gap follows from the two renames |
| Any delete before a reuse of its name counted as a gap, until the cut had to show those of real saves | Those gaps are shown first |
| Late saves passed steps that only the size limit had left out | They pass only blocked steps |
| The check for overtaking deletes could not fail, which its mutation showed | A content was counted as dropped twice |

**4 of 3,000 seeds from 100,000 still fail,** and a seed stops at its first failed check. In 101611 a stream gave up on a swap between conflict names, and the old order left a content without a name ([clients-1](bugs/clients-1.md)). In 101101 a delete passed a
save, probably because a race had superseded that. In 101141 and 101882 the file system made a conflict copy for one client's delete and rename, which the checks do not expect.
Before the last fix, with every change in batches at even seeds, 1,000 ordinary seeds from 2,000 passed, and 200 each with `--pairs` and `--smb`. Earlier, seed 996 had a needless copy, from step 4 below.

## Remaining steps

1. **Contested files must not hold a batch.** With every change in batches (`Config.BatchesAllChanges`), uncontested files in `TestBusyDirectoryStaysFresh` wait 47 to 65 s, against under 30 s today. Of 282 batches, 14 stayed open for over 10 s,
   and streams gave up 191 times. By the code, a stream cuts nothing while its batch has a lost member, shared names pass that wait to other clients, and two sites' batches that have each lost to the other end only by a resolver.
   Try: cut the next batch beside an open one, with its names blocked; do not connect streams through a contested name; resolve at once if the winner is held.
   `TestBusyDirectoryIsFreshSoonAfterAnOutage` also fails from 16 names (41 s), where only 3 batches formed.
2. **A single save must not pay.** Send a cut of one member as today's commit, with its announced intent, pending packs and early outcome. Members have no deltas, no early outcomes and no share of the fair queue yet, and large content is sent before its batch.
3. **Remove `yieldIfStalled`,** which hands a blocked stream to the old order. Log line: "cannot form a batch". It is reached by a lost member with later changes, conflict names that wait for each other, and names with unreadable content.
   Then set `BatchesAllChanges`, and delete in `uploader` `chain`, `cycle`, `flights`, `group*`, `serial`, `slow_store`, `removal_order`, `order`, `contested` and `rename_chain`, and in `feed` `sent_puts`: about 2,060 lines, against 1,150 new ones in the uploader.
   Format version 5 needs some order until it is raised, and resolvers must still complete its embedded groups. Mutations quote those files.
4. **A resolver does not combine** a write of named streams with a lost save, and keeps none of its skipped saves. It makes a copy. A gateway whose lost member waits for its own later changes also needs the resolver, and 10 s.
5. **Overlap a backlog's batches:** build and send the next one's object while the last is committed, and retire in the background. Replace the streams' polling by the scheduler's wake-ups.
6. **Test `gc`, `verify` and `export` with batches.** Their code is there, without tests: `gc` deletes closed batches after a day, and `export` reports one that is half stored. Backups, restores and a repair of a fork must keep open batch objects.
   A damaged object fences its puts, which can leave a renamed file only in history. Then describe the records and `put-batches/` in the manual.
7. **Tests whose premise changes.** `TestDeleteInBulkWaitsForASaveOfAFileThatAnotherSiteIsSaving` and three cases of `TestDeleteOrRenameWaitsForASaveThatMeetsItsFirstRace` refuse one site's puts and expect the delete to wait; in the
   first, another site now stores the save. `TestWaitingPutsBecomeParallelOnceTheirClientIsInBulk` counts puts, and "a long chain of renames" now stores each intermediate name. The other scenarios passed from 16 names.
   The open script of commit-4 passes. Those of order-1, order-3, manual-3, K8 and K24 still fail, and were not traced.
