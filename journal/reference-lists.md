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
| Key | The directory ID and name. A version that a rename made also looks under its former name, in parallel | The document ID, built first: a save that deletes and creates the file changes it. The creation time: imported files share theirs. Both keys: twice the requests. The entry object or the feed: a read would race with saves, or add a row to every index |
| When to look up | After the trace's first uncached file, with results remembered for 10 minutes | At every open: a GET for each cached document |
| Share of the link | The window of the [miss prefetcher](pattern-prefetch.md), with the duration of the list's GET as its latency | 128 fetches at once, built first: without a relay, a slow link would queue other reads behind them |
| When to put | If the stored list lacks an observed file | At any difference: parallel loaders vary the order, and a client's cache hides files |
| Pace | 8 MiB unread, plus 4 bytes for each byte read of a listed file, up to 128 MiB | The whole list at once: copying one drawing would download all its references |

## Results

`sitefs-testbed bench --peers= --rounds 1 --seed 7 --suites cold-known`, 300 files of a 2 GB project. One run each, on four cores of a machine at a load average of 70 to 160, so only the bytes are reliable.

| Fetches | Cold | Warm | Floor | Target | Read | Received |
|---|---|---|---|---|---|---|
| 128 at once | 7.25 s | 3.43 s | 3.86 s | 9.22 s | 215 MiB | 217 MiB |
| In the window, beside other tests on those cores | 9.90 s | 2.91 s | 3.86 s | 8.70 s: missed | 215 MiB | 217 MiB |
| In the window, without them | 8.04 s | 2.36 s | 3.86 s | 8.15 s | 215 MiB | 217 MiB |

In the replay model, that window added nothing on four layouts and 0.9 s on one.

In `test/scenarios/references_test.go`, 40 small files in 40 directories open in two round trips, also after saves and renames. Without a list they take 40.

## Weaknesses

- A device that never pauses for 5 s has one endless trace, and neither learns nor uses lists.
- An application that pauses for 5 s between the document and its references stores the list under its first reference.
- An application that reads one large shared file before each document stores every list under that file. Each open then replaces the list and can waste a window.
- A wrong guess: every save style keeps the document ID. A delete followed by a create does not. With the name as the key, a document that is renamed and then saved has to be learned again instead.
- The backup script copies lists like any other object of the volume, and `gc` expires them. No test restores one.
- The order of a stored list is not updated while its set of files is unchanged.
