# Stream writes that no live file takes

## Problem

A write of a named stream is no edit of the data, so the merge lets a racing rename, delete or replacement keep the name. A search then
moved the stream to wherever the file had gone, and dropped it if that failed. Several fixes had widened the search
([seeds-8](bugs/seeds-8.md), [seeds-50013230](bugs/seeds-50013230.md)), one of them into a leak ([feed6-2](bugs/feed6-2.md)), whose fix lost
a stream again ([tools3-1](bugs/tools3-1.md)).

## Decision

The search only avoids a copy. If it finds no live file, the written version becomes a conflict copy, with the data and the ACL that its writer saw.
The uploader, the close of an open handle and a pending delete all ask `merge.WritesUserStream`. Streams that the operating system writes stay metadata.
This alone closes seeds-50013230 and tools3-1.

## Options

| Option | Result |
|---|---|
| Widen the search again | Not built. No search can succeed once the file is deleted, or if its copy admits more readers than the writer knew |
| A stream write cancels a pending delete, as new data does | Built first. It kept the stream, but undid an acknowledged delete: `streams/tag_undoes_delete.py` failed. It also gave the same race another result with a reader than without |
| The delete holds, and the write gets a copy | Chosen |

One scenario showed a needless copy: the rename that had taken the name was about to be undone, because its destination had been deleted. `copyOrphanedStreams` checks for that.

## Cost

A tag that races the delete of its file leaves a conflict copy, where it used to reach only history. Six scenarios, one end-to-end test and one script demanded the old result.
They still demand that the name stays deleted, and now also the copy with the stream.
A file that stays open from another office's stream write until its delete gets a copy even if the deleter has read the stream.
