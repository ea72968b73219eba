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

## Fences

A stored change must appear within 30 s, so a predecessor that never comes is fenced, and deferral alone would break the order.

| Option | Verdict |
|---|---|
| Chain only puts that replace or delete a file | The first design. A new file appeared early after a fence, and the simulation had to permit so much that a late delete passed too |
| Do not fence; or put the earlier head back | Not built. A stored change would not appear, and would be only history if its gateway were lost |
| Serial puts, and no groups | Built and dropped. Three interleaved saves exposed their gaps, and took 2,080 ms instead of at most 560 |
| Serial puts, and a group's first put embeds the objects of the others | Chosen. Whoever would fence one of them makes their puts instead |

A group's other puts start once the first has an outcome, which costs a group one more round trip and stores its inline content twice. All this applies below 16 pending names,
so a database with a long backlog is covered. In bulk, puts stay parallel and a fence can still break the order: serial puts would take the 5 to 42 minutes above.
Embedding in bulk was a mistake that took 44% of the uploader's processor time with 32 saving clients.

The tombstone in a save waits while its group can still form, up to 20 s outside outages. A fixed 2 s passed in any backlog; counted from the tombstone's turn, it cost 2 s for each of
many deleted and recreated files. If no group forms, a rename to a backup or temporary name gives up its order, and only a plain delete is stored alone.

## Renames and directories

A chain of unstored renames of one file costs round trips for each link: 34,000 such changes drained at 62 a second. So in bulk the names after the third are skipped, and that one's removal is not ordered.

Dependent directory operations are published in one submission. A make has no effect if another site has made the directory, so each operation names the last make before it and is skipped with it.

## Wrong guesses

| Guess | What happened |
|---|---|
| A file that is created and renamed away before its put can be skipped | That was a prediction, and a group put it after all. It caused nearly all of the 104 real order failures in a million seeds. Now it is retired at once, or is an ordinary change |
| A fenced put can be planned afresh | It took later changes too, and so belonged both before and after its successor. It is repeated with the same changes |
| Only a fence or a race decides a put against its gateway | So does the collector, when it empties a tombstone |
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
