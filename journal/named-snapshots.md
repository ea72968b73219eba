# Named snapshots

**Problem.** A firm must show years later what it issued. History could not: it keeps an author's own versions for 30 days, selects by the clocks of different offices, omits expired files
from a listing without an error, and is not in a backup. A pilot review listed snapshots and holds among the features that the commercial products have.

## What a snapshot is

| Option | Creation | Why not |
|---|---|---|
| A time, resolved through history | Constant | Save times are not the order of storing: a cut-off office's save arrives later with an earlier time, and changes the snapshot. Metadata changes leave no entry object, and a directory's earlier ACL is nowhere |
| A feed position, resolved by replay from an index snapshot | Constant | Opening loads the whole namespace, 8.3 GB at 55 million files, and the feed could never be trimmed again |
| A manifest object of the subtree | Grows with the directory | Also needs a consistent walk while saves go on |
| A Pebble snapshot or checkpoint in each gateway | Constant | A new office or a rebuilt index has none |
| Copy on write of all rows, as ZFS does for a dataset | Constant | One project's snapshot would keep the first replaced version of every file in the firm |
| **Copy on write of the rows beneath the directory, in the apply function** | Four rows | Chosen |

These were weighed on paper; only the last was built. Its rows are shared state, so digests, index snapshots, trimming, pairs and new offices needed no change, and a cut-off office lists a snapshot from its own index.

**Which snapshots contain a directory** is the hard part, because directories move. Asking each snapshot costs time in their number for every save. Instead a directory inherits its parent's snapshots, and a move
writes one row that freezes the answer: the snapshots that it had, and the sequence before which its new ancestors' do not count. Without that sequence, a project that is moved into an archive with a snapshot would have
all its later first changes kept for nothing.

**One row holds all preserved values of a name,** each with the sequence that ended it. A row for each snapshot and name would write 365 rows for a new file under a year of daily snapshots. A key with the newest snapshot's
sequence needs no list, but is wrong once that snapshot is released: the next change writes a second row, which an older snapshot finds first.

A snapshot takes effect at the end of its batch. So it is a state that gateways have shown, and a change in the same batch needs no special case.
A release deletes one row. Removing millions in that transaction would stall every gateway, so `gc` publishes the keys in pages, and the apply function decides again what is unneeded.

A model test applies random saves, deletes, moves, snapshots, releases and prunings, and compares every snapshot with its first listing after every batch. It also checks that no other file is preserved,
that the grouping of batches does not change the digest, and that no row is left at the end.

## Unstored saves

| Option | Verdict |
|---|---|
| Take the stored state, and say so in the manual | The drawing that was saved ten seconds ago in another office is silently missing |
| Wait for `drained_sequence` in the site statuses | Up to 15 s each time, and a migration in any office blocks every snapshot |
| Let a late save amend the snapshot | What was issued would change after people have read it |
| **A request that each gateway confirms for that subtree; refuse, or mark the name** | Chosen |

A creation that times out stays in the publisher's queue, and would have kept the state at the end of the outage. The gateway therefore queues a release behind it. A crash between the two leaves a snapshot whose time, that of its batch, is still true.

## The current ACL

History follows a file through the entry objects in the bucket. That fails in an outage, and in a restored backup it would miss a rename whose old name was used again, and so a revocation. Snapshots use the index alone:
the name, the renamed document's location, and the lineage's revocations. `gc` keeps the tombstone of a name with a preserved file for that. What this cannot find is an inherited restriction of a file that was moved, deleted and then collected, and whose old name was used again.
The directory that it had in the snapshot limits it instead.

## Backups

| Option | Verdict |
|---|---|
| Copy each version before it is replaced | A download and an upload on the path of a save |
| Gateways copy in the background | Deleting a project sends it through an office's uplink, and a backup's instant can fall before the copy |
| rclone by version | It selects versions by time, not by ID |
| **A step of the backup script, after its instant** | Chosen. Everything that was replaced before the instant is preserved by then |

Copies are named by content hash, because a restored bucket has new version IDs. For the same reason `gc` recognizes a snapshot's entry object by its generation.

## Measurements

[The manual](../docs/scale.md#named-snapshots) has the figures of `scale-snapshot` at 6 million files. Creation takes about 450 ms at 3,000 files and at 6 million: it waits for the store and the farthest office.
An open costs about 1 ms more than a current one, probably because each component of its path is several uncached index reads. A catch-up under a snapshot of everything was 31%, 14% and 186% slower in the three rounds.
Compilers shared its cores at times, so those ratios are loose. It is the worst case: each first change reads the directories above it, and writes a second row.

## Wrong guesses

- The first test expected `café` in two encodings to be two files. They are one file and a conflict copy, and the snapshot showed just that. The test now uses the kelvin sign.
- The first version waited only for offices with a status in the feed. A test that started an office and made a snapshot at once had to wait for that status, which showed the gap: registered disks count too.
