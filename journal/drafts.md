# Drafts: what other offices may see

## Problem

A flush became a version after one idle second, and a close made a version of everything in the working copy. That one rule was wrong in both directions:

- An exclusive write-through overwrite that paused, or a tag written during another client's save, showed other offices half a file that no client of the writer's office could read.
- A log that was flushed twice a second was never idle, so it was never stored, while `status` and `drain` counted nothing.

## Model

A working copy has unflushed writes, at most one **draft** (flushed, durable, local), and a base version. `shouldPublish` in `vfs/publication_policy.go` decides from plain facts when the draft becomes
a version. Storing is separate: package `drafts` is told of every flush, counts it as backlog, and uploads whatever is still a draft after 4.25 s. It takes no lock of the file, so a blocked writer cannot delay it.

| Question | Options | Chosen |
|---|---|---|
| Where is a hidden draft stored? | In the name's entry object, which makes it race other offices' saves and changes the shared rows. Under a hidden name, which costs feed records and an index row. Under its own key | Its own key, in the entry format. Reading, delta upload and `conflicts recover` work unchanged, and old gateways never meet it |
| What happens to the draft of a lost gateway? | Publishing it, as a restart does, could put half a file over days of later work | A report. The site's next disk, or `retire`, lists the drafts that it does not own |
| Which locks hide a write? | All exclusive locks: an open document's lock would delay every save by 20 s. Only those that cover the write: SQLite locks bytes that it never writes | One that covers it, or that its client took or wrote under in the last 20 s |
| A lock is released with writes after the last flush | Publishing the draft would show the first half | The release flushes |
| A version for each transaction? | A database commits hundreds of times a second | A burst of 8, then one a second, and none while 8 are unstored. In the scenario, 400 overwrites of 100 kB in an outage keep under 2 MB |
| A tag during a save | A working copy for each stream needs journal space to join them at CLOSE | One copy. A commit takes its own streams from the copy and the others from the last committed state, by extents |

## SQLite

Keeping one client's changes in order is not enough. The order is journal, database, delete of the journal, and the state after the second step is a hot journal beside an unlocked database:
any reader rolls the commit back. Linux needs `nobrl`, so no lock reaches the gateway either. Holding the journal for 2 s in the uploader would fail for any slow transaction.
So `X-journal` stays a draft, even after its close, while `X` is open for writing, and `X` stays one until the journal is deleted. An ordinary commit now stores no version of the journal.
This is a rule about one name, which is a weakness; another engine is protected only if it sends locks or denies readers.

## Delete and create

The delete is acknowledged, and cannot be told from any other. The create can: the same client, the same name, within 5 s. From then until the first flush the journal holds the deleted version,
at one more sync, and a refusal, a disconnect or a crash saves it again. Empty files, locks and transaction logs are never restored.

The simulation found three faults in the first version. An old copy of the disk restored a file whose save had long been completed, so the restore now waits until the index is current or the store is
unreachable. The restored content raced a real edit as if it were new data, so it now keeps its data ID. And a refusal between the create and the truncation saved an empty file.

## Costs and what stays

- Random 4 KiB writes change 64 KiB chunks. A 128 MiB database that took 4 MiB/s of them put about 2 GiB in the store in a minute, where it used to store nothing until it was closed.
  Storing it every 5 s would still send 1.4 GiB, by calculation, so the remedy is a format for differences within a chunk.
- A hidden flush takes its turn in the directory's order when it is published, so the client's later changes can appear before it. Holding those back would have no bound.
- Two files that one client flushes alternately more than once a second can appear a few seconds out of order.
- A kill between the delete and the create leaves the file deleted, with its history.
