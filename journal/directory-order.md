# The order of one client's changes in a directory

## Problem

Each name was uploaded by itself, and a delete was held for 2 or 12 s to hide the gap in a save. So another office saw a new SQLite database beside its old rollback journal,
and a SELECT there undid the commit. The order must not cost a round trip per file.

## Options

| Option | Verdict |
|---|---|
| Each put waits for the one before | 10,000 files at 250 ms take 42 minutes, by calculation |
| The sequencer makes the puts in series | 5 minutes at 30 ms each, and no help without a sequencer |
| Whoever makes the puts publishes the outcomes in order | An intent's resolver and a site that loses a put publish outcomes too |
| Parallel puts name their predecessors, and the apply function defers the outcome | Chosen. It covers every path to the feed |

A put starts once its predecessors have a journaled attempt. Large content is uploaded while it waits. A later save ends the hold of a delete at once, unless the delete
is a rename to a backup or temporary name. Names that alternate are stored as a group, whose outcomes wait for each other and so apply together.

A stored change must appear within 30 s, so a predecessor that never comes is fenced, and the order breaks. To keep that from databases and references, a put that replaces or
deletes a live file is also chained behind its predecessors' puts. New names and bulk operations stay parallel.

A chain of unstored renames of one file costs round trips for each link: 34,000 such changes drained at 62 a second. So the names after the third are skipped, and that one's removal is not ordered.

Dependent directory operations are published in one submission. A make has no effect if another site has made the directory, so each operation names the last make before it and is skipped with it.

## Wrong guesses

| Guess | What happened |
|---|---|
| A file that is created and renamed away before its put needs no order | Its save was put after all, to release another change, and appeared early |
| A predecessor is decided once its name's generation differs | The collector removed the tombstone, and the generation fell to 0 |
| A group may take a whole queue | It ended with the delete in the middle of a save, and exposed the gap |
| A name that cannot form a group stores its first change | Two names took turns for ever, each while the other was in flight: 15 puts for 20 saves instead of 2 |
| Order and prerequisites both point backwards, so they cannot form a cycle | A rename's source waits for a later destination once the first has lost a race: 1% of the seeds never converged |
| A temporary name that is absent again never needs a put | It does when it holds a handoff version. Word's save waited for the original that it had moved aside, whose delete waited for the save, until a 1 s hold ended. With `firm`, p99 of small warm saves was 1,291-1,303 ms instead of 357-388 |
| Waking direct successors is enough | Only a group's first name forms it. Three interleaved Word saves sometimes waited 2 s for a timer |

That 1 s hold had two causes. On the simulated clock, with an 80 ms round trip (`test/scenarios/save_latency_test.go`), the slowest of four Word saves took:

| Case | Fix | Before | After |
|---|---|---|---|
| Two devices of one user, 3 s apart | The document's history retains what another device moved aside, so the temporary name needs no put | 1,082 ms, 12 puts | 86 ms, 4 puts |
| Two users, 20 ms apart, so the original is not stored yet | A put that leaves a temporary name absent has no order | 1,198 ms, 7 puts | 141 ms, 5 puts |

Order costs CPU in a backlog: planning took 3.2 s of a profile of 32 saving clients, against 0.9 s without order. Skipping the search for predecessors of a held temporary file did not help
(600 saves by rename took 6,852 plans instead of 6,373), and was dropped.
