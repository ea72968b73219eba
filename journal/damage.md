# Damage, repair and copies of the bucket

## Problem

Damaging real gateways and stores showed four faults. A journal segment cut to 90% dropped 63 or more acknowledged saves with no report. One bad byte in a
Pebble store stopped every start. A corrupt chunk was reused by the next save, and `verify` retried it for ever. A copied bucket served no adopted file.
Only the chosen options below were built, and none was timed.

## A truncated journal

Within one file, a lost end and a torn write look the same, so the evidence has to be in another file.

| Option | Result |
|---|---|
| A synced high-water mark | A second sync per save, and it names no file |
| The pending count in the site's status | 15 s old, and absent in an outage, which is when there is a backlog |
| An unsynced copy of the labels | Names the files, but loses renames, directories and large saves whose bytes are intact |
| **An unsynced copy of each durable frame's metadata** | One more write per sync, after the waiters are released. Only inline bytes are lost |

With the last, the same truncation loses 64 saves of 5,000 bytes, all reported by path. On paper, the first version lost data: it let the mirror prove frames durable
in every recovery, so segments could be recycled on evidence that a power loss then removed. Recovery now uses a mirror only for frames that the segment lacks, and syncs it then.
A power loss could take the mirror's last 30 s, so the mirror is now synced before the waiters are released ([K20](bugs/K20.md)).

## Pebble stores

The gateway restarts in its own process with an empty store. Salvaging rows was rejected: the cache index has invariants across rows, and one lost block of `state/` can
be the one with the drafts. Drafts and cut-off saves stay live in the journal instead. Pebble takes a bad manifest record for a torn end, which can drop older rows while
keeping newer ones, so the synced part of the manifest has a checksum of ours.

Twenty kinds of file in a state directory were each corrupted, truncated and removed, with 300 stored and 300 unstored saves. In all 60 runs the gateway served by itself.
Saves were lost in five, all of `journal/` or `blobs/`, and each was reported.

## Stored content

Checking every reused chunk would download what a delta upload avoids sending. So damage is found by reads and by `verify`, and the feed carries it to the site that has the bytes.
A repair by a new save would mend one version and race with users. Rewriting the pack at the same offsets mends every manifest, for older gateways too.

The endless retry came from the SDK, which reports a wrong response checksum like a broken connection. That check is off, since every reader has its own.
Commands have many retry loops, so the bound is beneath them all: the S3 client records each attempt, and cancels the command when one key keeps failing.

A wrong guess: one put would replace a missing entry object. The feed client answers the failed condition with a fence of its own, so it takes two.

An edit of a part of a damaged file was first dropped after a day, with a report. Its own bytes are intact, so it is now kept, with zeros for the rest.
A conflict copy would put bytes that nobody saved on the share; a cut-off save leaves that to the administrator.

## Copies

Rewriting every location would take a put per file. Readers instead try the current and then the oldest version, and the content hash decides. A put whose ETag fails
is repeated against the current one if generation and save ID match. Adopted objects have no hash, and in the original bucket a fallback would serve another write of the same size,
so the object `origin` tells the two apart. Import needs it too: in a copy it would take every key for newly written, undoing edits and deletes.

A copy cannot tell a same-size overwrite if ETags are not comparable. Hashing at import would read the whole bucket, and a sample would prove nothing and not cover
earlier imports. The original knows by version ID, so `verify --for-copy` asks there.

A backup of a busy volume, with the feed copied first, had 98 findings and none after `verify --repair`.

## Object Lock

A default retention is refused. Supporting it would leave every inbox version listed, and entry versions without their packs, whose locks expire first.

## Migration from Samba 4.17

`net rpc share migrate files` fails with `--attrs` or `--timestamps`: it sets them on a handle that lacks `FILE_WRITE_ATTRIBUTES`. Copying the root ACL first locked out an account
that was not in `smb.administrators`. rclone without `--inplace` replaced the files that `net` had copied, and with them their owners and ACLs.
