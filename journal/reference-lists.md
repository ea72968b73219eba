# Prefetching what other offices opened with a document

## Problem

A drawing opens its references one after another, and each uncached one costs a round trip, or two above 1 MiB: 80 s for 300 files at 250 ms.
A prototype that guessed from siblings and trees fetched 145 MB for 22 MB, because references are a small, scattered part of a project.
A gateway that has served the document knows the exact set.

## Decisions

Only the chosen design was built. The alternatives were rejected by reasoning, and the constants are not tuned to traces of real applications.

| Question | Chosen | Rejected |
|---|---|---|
| Source | A trace in memory of each device's reads, ended by 5 s without one | Load records: they are stored by user, so another office cannot find them from a document |
| Which file is the document? | The first of a trace's first three that has 16 KiB, or else the first. All three are looked up | Every file: a put and a GET for each file of a tree copy. Extensions: a name pattern for each application |
| Key | The document ID, which survives renames and saves by temporary file | The entry object or the feed: a read would race with saves, or add a row to every index |
| When to look up | After the trace's first uncached file, with results remembered for 10 minutes | At every open: a GET for each cached document |
| When to put | If the stored list lacks an observed file | At any difference: parallel loaders vary the order, and a client's cache hides files |
| Pace | 8 MiB unread, plus 4 bytes for each byte read of a listed file, up to 128 MiB | The whole list at once: copying one drawing would download all its references |

## Results

`sitefs-testbed bench --peers= --rounds 1 --suites cold-known --sites 3 --project-size 1000000000`, on three shared CPUs. This is one run,
with a provisional hook and before the prefetch from misses existed.

| Files | Cold | Warm | Floor | Target | Read | Received |
|---|---|---|---|---|---|---|
| 157 | 3.87 s | 1.09 s | 2.05 s | 4.17 s | 107 MiB | 108 MiB |

In `test/scenarios/references_test.go`, 40 small files in 40 directories open in two round trips, also after saves and renames. Without a list they take 40.

## Weaknesses

- A device that never pauses for 5 s has one endless trace, and neither learns nor uses lists.
- An application that pauses for 5 s between the document and its references stores the list under its first reference.
- An application that reads one large shared file before each document stores every list under that file. Each open then replaces the list and can waste a window.
- A wrong guess: every save style keeps the document ID. The test showed that a delete followed by a create does not, so such a document has to be learned again.
- The order of a stored list is not updated while its set of files is unchanged.
