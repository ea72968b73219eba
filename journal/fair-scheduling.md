# Sharing a link fairly

## Problem

f44568d had lanes for recent small and large changes, each with a cap, and a FIFO for the rest. One user's copy filled the lanes, and colleagues' saves then took 34 to 85 s.
Read-ahead outranked prefetch, so two cold reads delayed a warm 6 MiB file by 45 s.

## Choice

More lanes or higher caps would only move the point of overflow. Instead `priority.Queue` decides which files run, in turns between their authors, and each request carries one number:
the work that it belongs to. The transfer windows, the relay and the transport all serve the lowest binary logarithm of that number first.
The limits that remain bound memory. Each leaves room that bulk traffic cannot use.

On 100 Mbit/s proxy links with a 100 ms store, one run each on a busy machine, in seconds:

| A colleague's save, during | Idle | Slowest |
|---|---|---|
| A copy of 150 files of 8 MiB: 64 KiB, 2 MiB | 0.54, 1.09 | 0.60, 1.52 |
| A copy of 2,500 files of 512 KiB: 64 KiB, 2 MiB | 0.53, 1.09 | 1.00, 1.71 |
| Two cold reads of 350 MiB: 6 MiB | 1.44 | 1.78 |

## What failed

- **Comparing work exactly.** Shortest remaining work first looks optimal, but each later file of a shrinking backlog starts with less other work than the one before. The window served the copy in reverse,
  and since one directory's files appear in order, 121 of those 150 files stayed pending for over a minute on a full link. Colleagues' saves were fast, so no check failed.
  With ranks, and the queue's deadline within a rank, the same backlog fell by 22 or 23 files every 15 s.
- **One reserve for all owners.** Large files of 32 users, as after an outage, filled it, and a save waited for one of them to end. This was found by reading.
  Running work of a larger magnitude now does not count against a job.
- **A separate feed stream for backlogs** decided nothing once the transport ordered messages, and was removed.
- **A backlog from many devices.** The testbed's `--backlog` used a new device for each directory, so it measured 300 users and not one copy.

## On saturated processors

The first measurement, at 8e68d5e, ran three five-site clusters with bulk traffic on 32 cores. Up to 96% of the processors were busy, and the host took up to 15%.

| Traffic | p99 of all saves, s | Failed runs |
|---|---|---|
| Large copy | 21.3, 3.0, 8.0 | Two, with 18 and 2 probes over 30 s |
| Tree copy | 8.6, 1.4, 2.8 | One, with 37 such probes and one needless conflict copy |
| Cold reads | 20.3, 2.4, 3.8 | One, with 8 such probes |

Large saves were late between sites that had no bulk traffic, and the copy used only 38 to 61% of its link. One cluster on 8 saturated cores behaved alike, with 2.0, 1.9 and 2.8 s during the large copy.
The likely cause is that a late link emulator looks like a queue, so that senders slow down. With two clusters at once, every run passed.

To find that conflict copy, we ran the tree copy 34 times on 8 cores beside 12 busy loops. Four runs had one, each of a version of 1.6 to 9 MB. We first blamed the early commit, but the next editor's gateway
had made the copy at acknowledgement. The likely cause is the rule that a read is no load if the device was served the previous version in its place over 5 s earlier. Later runs showed that rule
firing, though none of those had a copy. It stays, because a late reload looks like a virus scanner's read. In two runs, a file was briefly absent at other sites after a delete-and-rename save that took 3 to 4 s.

## A contended file

Three sites that each saved one file 17 times a second starved the far site, which spent 75% of its CPU time in scanning the conflict copies.
One line of edits now has one copy, and a search reads only both ends of a long series. After 120 s of that load there were 14 files, and the last save was stored in 0.8 s.

## Dependent directory operations

Each waited for the one before, so 128 nested directories took 34 s. The feed keeps the order of one gateway's records, so up to 1,024 now go together.
If another site has made the same directory, the records after that one have no effect and are planned again.

## Test change: the bytes of the set-up

`TestBulkTrafficDoesNotDelayAColleaguesSave` required that under half of 180 MiB had crossed the link since the cluster's start. That included the time in which the client copied 1,500 files. At a load of over 110, 104 MB had crossed although both saves took 2.9 s together. On three busy cores, 101 MB crossed before the first save and 11 MB during the saves.
The test now counts from the first save, and allows a third of the backlog at that time. That is stricter than before if the set-up drains under 45 MiB. A save that waits for the backlog still fails.
