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

## Not run on this code

The 1,000-fault check, a sweep of 100,000 seeds, the 40 GB backlog, and the rename of 80,000 files. The leaks below format version 4 end because such a volume is now raised at once; their scripts have not run on a volume that 9e351ba wrote.
