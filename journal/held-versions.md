# Versions that an open session holds

## The problem

Some flushes replace a colleague's save before the gateway can know whether that needs a conflict copy. The first flush of a locked save equals a database's update. A merge of two
headers equals a shared log's. Package `openfile` holds the replaced content until the session's next requests decide. It did so only in memory, and recovery
[derives a session from its base and its log](recoverable-writes.md#rebuilding-sessions), which no longer show it. So a kill left a closed save in no file
([reclaim-2](bugs/reclaim-2.md), [sessions-2](bugs/sessions-2.md)).

The first reproduction showed that both reports were too narrow. One kill suffices if each header has become a version first, and a plain disconnect loses the save too.

## Options

| Option | Result |
|---|---|
| Make the copy at the flush | Not built. Each blind update of a shared file would get one |
| Make the copy at recovery | Not built. Shared files would get one at each kill, although their clients go on |
| Take the content from history | Not built. A split save was never a version, and history needs the store |
| **Name the content in the file's record** | Chosen. The record precedes the flush in the journal, and lasts while the version is held, even if no handle is durable. A resumed session holds it again. Otherwise it becomes a copy |

A resumed session needs the ranges that it had changed, or a save of 40% before the kill and 40% after it would count as a partial update. Recovery compares the held version with
the session's base. That can also count a third device's changes, which errs towards a copy.

The same record holds the predecessor of a save that another handle's close has published in part ([clients2-25](bugs/clients2-25.md)). The device meant to replace that, so it gets a notice and no copy.

## What the tests found

- A record that ended with a flush was retired only after that flush's sync, so a power loss gave a needless notice.
- I expected a kill at any step to change no result. But a restart forgets that a closed session had locked, so a kill before the second device's flush can give two files in place of one merged file.
  Both saves survive, and that is unchanged.
- A locked save whose body covers the whole file also leaves its flushed header as a copy, with or without this change.

## Limits

- A device that is lost after a blind, locked update of a shared file, with no lock since, leaves a needless copy.
- Before format version 4 there are no records, so only a disconnect is covered.
- Sealing a held version adds a content record to its flush. That cost was not measured.
