# Finds, and how many of them a fix caused

Models tested the unchanged programs as separate processes. Each tester worked for 12 to 50 minutes, on a machine at a load average of 30 to 160.

## The first batch of fixes after df049876

| Tested | IDs | Finds | Caused by a fix |
|---|---|---|---|
| df049876: recorded histories, pairs with old disks, `gc` in an absence | history6 | 5 | |
| df049876: replays, notifications, presence, Kerberos, Samba's replies | clients7 | 7 | |
| df049876: import, export, repair, Object Lock | operator7 | 21 | |
| The fixes of stale saves and readers | saves9 | 11 | 7 |
| Those of restarts | restart2 | 6 | 3 |
| Those of directories | tree2 | 10 | 10 |
| Those of the tools | operator8 | 10 | 5 |
| Those of access, outages and pairs | rights2, outages2 | 7 | 5 |
| That of drafts in a split | pairs7 | 7 | 2 |

So 32 of the 51 finds in fixed code came from the fixes. Existing tests caught three more: saves8-1, core6-11, and the spurious events in [rights-7](bugs/rights-7.md). A new test showed commit-5.
**The fixes of those 51 finds have had no tester.** Nor have enterprise-1's, and several fixes that their testers only read: content-2, history5-9, history6-2, history6-3, pairs-7, the repair of damage, and most of the `rights` bugs.

The directory fixes did worst. They repair a race after the fact, by moving and restoring files, and each repair guessed which files it was meant for. The second attempt limits each to what a record proves, and reports the rest.

## What failed in the tests

- `TestSimultaneousWritesInPlace` failed for 14 minutes after 64529ead, and 47ed5fcf fixed the product.
- A new guard hid the removal of another from every seed, so that mutation searched for 22 minutes. It now removes both.
- Under a load average of 60 to 120, `linux_parallel_appends.py` lost rows once while the spurious events of rights-7 broke its leases, and passed after their fix. That this was the cause is inferred.
- The desktop test's editor with a new client GUID met a sharing violation: it closed its connection and renamed from a new one before the gateway had seen the close. It now waits up to 5 s for the handle's release, but only before a rename at the same running gateway. Two behaviors save in place beside a connection that stays open.
- The two mutations of the possibly overwritten mark each search for about six minutes, since no probe builds their situation. At df049876 the one that was timed took 74 s.
- 1c9f3bfe renamed a case of `TestRules`, so its mutation selected no test. It now names the case that fails without the rule.
- `restore_new_directory.py` failed once, most likely with programs that had no `docs/` beside them, so that the harness ran an older backup script. It then passed 6 of 6 runs.

## The second batch

Testers made 57 finds: 28 in the first batch's code, of which its fixes caused 7, and 29 in the second's, of which its fixes caused 15. Existing tests caught 4 more regressions.

## The third batch

| Tested | IDs | Finds | Caused by a fix |
|---|---|---|---|
| The second batch: recorded histories, damage, `gc` in an absence | history9 | 8 | 1 |
| The second batch: clients, directory races, access | clients10 | 10 | 3 |
| The second batch: backup, restore, export, upgrade | operator10 | 16 | 1 |
| The fixes of the tools and directories | tree4 | 8 | 2 |
| Those of interrupted saves and readers | handles4 | 14 | 11 |
| Those of stale saves and damage | saves11 | 10 | 6 |
| The repairs of those | late4, handles5 | 9 | 7 |

So 26 of the 41 finds in this batch's code came from its fixes. Two seeds, a run under load and a review of the changed tests showed five more bugs.

Rules that guess a program's intent from its requests did worst. Those for leads-9, saves9-10, simulation-1, saves9-8, saves11-4 and half of pairs8-2 each passed their own tests, then broke plain use within an hour of testing, and are undone.
Two of them lost an edit in silence, because a later save relied on a conflict copy that a user had removed. The fixes that record a fact or refuse a request held better.

No tester has tried the last undos of stale patches, the fixes of late4-3, seeds-910122, handles4-13 and handles4-14, or those of pairs-1, clients1-10, limits-1, K27 and reclaim-1.

At a1126705, 4,000 plain seeds, 1,200 with pairs and 2,259 with pairs and SMB clients passed. Of 2,621 with SMB clients, [one failed](bugs/seeds-1310000407.md).

## The fourth batch

| Tested | IDs | Finds | Caused by a fix |
|---|---|---|---|
| The third batch: recorded histories | history10 | 10 | 1 |
| The third batch: clients and stale patches | clients11 | 8 | 5 |
| The third batch: upgrade, backup, pages | operator11 | 5 | 1 |
| The manual's contradictions | manual | 4 | 0 |
| This batch's fixes | handles6, rights4, saves12, history11, late5 | 11 | 7 |
| The last code: recorded histories with ACLs and `gc` | history12 | 1 | Unknown |

Of the seven finds that this batch's fixes caused, two were repaired (handles6-2, rights4-1), two fixes were undone (for clients4-7 and seeds-35001321), and three remain (saves12-1 to 3).
A rule of an earlier batch that spared a needless copy was undone too, since [it lost a file](bugs/seeds-1500037815.md). The last fix, of `drain`, has [a cost](bugs/desktop-2.md) that its tester found.

Most of the losses, leaks and wrong answers that had had no attempt got one, and each file in `bugs/` says what it broke. Those for tree-3 and edits2-8 broke nothing that was run, and were left out because they guess.

## Checks of the last code

The product last changed in 19c52aeb (`drain`) and 713ea32e (a rename away and back). bc2e4f3b precedes both. All ran beside other work, at load averages of about 80 to 230.

| Check | Commit | Result |
|---|---|---|
| A tester's recorded histories: 32,633 operations and events, 90 faults | bc2e4f3b | No lost save, and [one leak](bugs/history12-1.md). Time limits were not checked |
| 40 GiB backlog, with kills | bc2e4f3b | Every byte right; serving after 3.7 to 5.3 s |
| 80,000 files renamed during edits | 9e8ea01c | Passed. The copy took 220 s and the delete 151 s, against 38 and 31 s in the manual's earlier run |
| Rolling upgrade from df049876 under load, with a pair | 4679f77d | No violation |
| Desktop matrix | 4679f77d | [One needless notice](bugs/desktop-1.md) |
| The 36 cells of `turns`, and the script of pairs-7, 30 times on four busy cores | bc2e4f3b | All passed |
| `make test` on 2 cores | bc2e4f3b | 30 minutes, with [one flaky test](bugs/flake-20.md) |
| `make demo`, and the Debian package's program outside the checkout | 4679f77d | Passed |

### Seeds

63,000 seeds from 1,500,000,001 on ran at bc2e4f3b, and 42,000 from 1,600,000,001 on at 713ea32e. In all, 16,000 had pairs, 21,000 SMB clients and 15,000 the extended workload. Ten and three failed, and one more in an unfinished range.

| Seeds | Cause |
|---|---|
| [1500037815](bugs/seeds-1500037815.md) | A lost file; fixed |
| [1500013269](bugs/seeds-1500013269.md) | An unflushed save is overwritten with no report; open |
| 1500027086 | A stale save got only a notice, since its device had read the colleague's through another handle, as in K16 and K19 |
| [1500022576](bugs/seeds-1500022576.md), 1600000960, 1600020635 | A temporary directory stays |
| [1500014177](bugs/seeds-1500014177.md) | A rename appears before an earlier save |
| [1600024308](bugs/seeds-1600024308.md) | Saves stay pending |
| [1500007674](bugs/seeds-1500007674.md), 1500047081, 1500047125, 1500047846, 1500067052, [1500062206](bugs/seeds-1500062206.md) | The oracle is wrong |
