# Features that are parked until the known bugs are fixed

Work after df049876 added several volumes for each gateway, settings for the whole firm, named snapshots, ransomware alerts, one audit trail and access-based enumeration.
It failed CI on [flake-1](bugs/flake-1.md), a bug that df049876 has too, and was never released. Its single commits (099dea1d to 77efcb10) are not in this repository, but its last tree is.

| Commit | Tree |
|---|---|
| 9d438e9f | That work, with its manual pages and journal entries |
| 38f230b8 | df049876 again |

`git diff df049876 9d438e9f` is the whole of it. Its format changes were made at version 4, and would now need a later one.

## What was taken from it

The fixes of seeds-7700162, seeds-32001193, enterprise-1, portal-1, portal-3, storage-17, the unanswered read of storage-4, pairs6-1 and the shared temporary name of other-6, and the narrowings of
saves5-9, clients1-12, edits2-8, links1-6, conflicts-11, history-2, pairs-7 and K8's failovers. Their scenarios and Go tests were run on df049876 and fail there, with three exceptions that were not run: those of enterprise-1 and pairs-7, which do not compile there, and the new case of `old_paths.txt`, whose regression script does fail.

## What was left

| Change | Why |
|---|---|
| Its bound on the unpacked comparison (unpack-1) | It had been loosened after it failed. [journal-3](bugs/journal-3.md) has the rule that replaced it |
| A limit on listing pages, overlapping inbox puts and polls, batched load records, aligned timers | They are work on speed, although the first narrowed check-5 |
| A history checker that demands only three versions in an outage | It is weaker |
| One SMB client for the regression harnesses | No fix needs it |

## Bugs that its testers found

seeds-35001321, seeds-32001193 and pairs6-1 have files in [`bugs/`](bugs). Two more, in presence, were seen with that tree, whose presence is that of df049876:

- presence-1: when both sequencers fail, every office forgets the others' open documents for a few seconds.
- presence-2: a paused primary that resumes lists its old documents again for about 30 s. It was seen once.
