# Settings for the whole firm

**Problem.** In a trial of the last release, a new share or user took an edit and a restart in each of 14 offices, and nothing reported an office that had been missed.
The settings hold NT hashes, which are enough to log on with, and name the administrators. The bucket's readers and writers must gain neither.

## Where they are stored

| Option | Verdict |
|---|---|
| Feed records and a row of the shared state | The order is free, but every gateway and tool would need the key to apply a record, snapshots would carry the history, and a gateway that is catching up would learn last |
| One merged object, as for blocks | Works in an outage, but a merge keeps the later of two edits and discards the other in silence, and two valid halves can merge into an invalid whole |
| One object with a conditional put, and the bucket's versions as history | A backup copies only current objects, so it would lose the history. Each poll would fetch all users |
| **An object for each version, and a small head with a conditional put** | Chosen. A poll costs one GET of under 200 bytes every 2 s |

The price is that a cut-off office cannot make a change. Blocking a user, the one urgent case, works there already.

## The key

`feed.secret` would have saved the one edit of every file, but sequencers and relays have it, and they run beside the bucket with its credentials. So there is a new key, which `init` writes.

The first design had one head for all keys, which a gateway repaired if it could not decrypt it. During a change of the secret, old and new gateways would then overwrite each other every 2 s.
With a key ID in the object's name they never meet. The copy on disk is not encrypted, so a gateway with a new secret finds no head and writes its own version: rotation needs no code.

## Replay

Authenticated encryption does not stop a writer from putting back the version in which they were an administrator. A rising number protects only a gateway that has seen the later version, not one with an empty disk.

| Option | Verdict |
|---|---|
| Take the highest version in a listing | A delete defeats it |
| A challenge that another gateway answers | Needs no clock, but adds two polls to each change, and a change would be stuck if its office stopped |
| Compare with the versions in the sites' statuses | Closes the window at once, but the feed is not authenticated. Kept as the first check |
| **Gateways rewrite the head every minute with the store's time, and a head older than 5 minutes is refused** | Chosen, as in the timestamp role of The Update Framework. The offices' own clocks play no part |

A restored backup cannot be told from a replay, so it needs one command by an administrator, and the shares stay closed until then. Serving the file alone instead would admit every user whom the firm has removed.
The documented backup was tried on MinIO and restored over 5 minutes later: no user could log on until `settings restore 3 --force`, and the removed one could not afterwards.
Responses through a relay lack the store's time, so these requests go directly to the bucket.

## The firm and the file

| Rule | Verdict |
|---|---|
| The firm's settings replace the file's | Simplest, but the first change would remove each office's own shares and users |
| A union | A user who is in the 14 files could never be removed, which is the most important change |
| **For each name, the firm's entry or removal, and otherwise the file's** | Chosen |

A version is validated in one office and must be valid in all, whose files differ. So the combination omits what cannot apply, and cannot fail. A property test draws changes in four offices with clashing names; 3,000 runs passed.

## Concurrent changes

Refusing every change whose base is not current would make two administrators who add different users fail each other, and an office is up to 2 s behind. Each entry instead records the version that last changed it, and only a change of such an entry is refused.

## What the first version got wrong

- The other volumes of a gateway waited for the first volume's copy. After a pair's takeover with the first bucket down they would have stayed closed, so each volume now has a copy.
- `restore --force` was accepted at an office with a mistyped secret. Its version had the highest number, so it would have replaced the firm's settings once the secret was corrected. It is now refused while a connected office has a later version than the bucket offers.
- Commands resolved a pasted UNC path with the file's shares, which the firm may have added to or moved. They now ask the gateway.
- The account table found names by a linear search, which is quadratic for thousands of users. It is now a map.

[The manual](../docs/settings.md#limits-and-speed) has the times.
