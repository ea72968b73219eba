# Detecting stale editors

## Problem

A user loads v1 and closes the file. v2 arrives from another office. The user's save then passes the conditional put against v2, and v2 is
gone. The gateway has to know which version each client edited, across crashes, and for every way of saving.

## Counter or derived epoch

The starting design gave each name a counter that rises when its content changes other than by a local client. It was not built:

- The feed follower would have to write the counter atomically with the index, for every remote change, also for the names that no local
  client has touched. A snapshot load or a rebuilt index changes content without a record for each name, so the counters would be wrong.
- A remote save of equal bytes, or a rename away and back, would raise it and cause a needless copy.

Instead the epoch is derived. A local save stores its save ID and the epoch that it replaced. Any other version's epoch is its save ID.
The feed writes nothing, and losing the index loses nothing (scenario 24). A remote save of the very bytes that the client last loaded
or saved is recognized separately, by hash.

The first version used the content hash as the epoch, and the simulation lost an edit with it. A client saves stale over remote content X, so X is copied aside and the
client's epoch becomes hash(X). Another office renames the copy back onto the name. The client saves again, the epochs match, and X is gone. Save IDs do not come back.

## The sync on a first read

A base must be durable before the read returns: otherwise a power loss forgets that the client holds v1, and its save replaces v2 silently.
The first read of a version by a client therefore waits for one group-committed journal sync. Later reads, and reads of versions saved at the same
site, write nothing. A lazy write was considered and rejected. After a crash the gateway cannot know which reads it forgot, so it would have to treat
every save without a base as stale for 30 days. [A marker for each device](one-sync.md#reads) narrowed that, but was removed, since some stale saves lost their copy.

## Lock files

"A read while the client holds the lock file does not advance the base" is wrong as stated: applications create the lock file first and load second,
so every ordinary open of a newer version would end in a conflict copy. What matters is whether the lock is older than the version. Clocks of two sites
cannot answer that, so the lock record holds the feed position, which is compared with the position at which the version arrived. The record does not
depend on the lock file still existing, because the other office's application deletes the shared lock file when it closes.

## Which of two versions was edited

The store's chunks are too large to tell, since a small document is a single chunk. The gateway splits the first 8 MiB of the older, newer and
saved content into content-defined chunks of about 256 bytes, and looks only at the chunks unique to the older or the newer. It does so outside the lock, and only when a client
has loaded a remote version since its previous base. It keeps the immediately previous base, not the oldest: with three versions, an edit of the middle one
shares chunks with the newest that the oldest lacks, and would wrongly count as derived from the newest.

An inconclusive comparison makes a report. That includes ordinary turn-taking on compressed files without a lock file, so such offices get many reports.
No time limit was put on it, because an editor can stay open for a weekend.

Offices that take turns on compressed files without lock files made 124,000 reports in one load run. To the gateway such a turn is the same requests as a stale
editor beside a virus scanner, so only the content can rule a report out. These were considered, and none was measured:

| Option | Verdict |
|---|---|
| No report if the save holds the newer version's whole change in its context | Built. It proves that nothing was overwritten, and covers appends and neighbouring edits, which chunks miss. It does not help compressed files |
| No report if the saving handle did the load | An application may read the file that it is about to overwrite |
| No report if the older load was on an earlier connection | Editors outlive connections |
| Compare the inflated members of a zip | Every save rewrites several metadata members, so the fractions say little, and Office has lock files anyway |
| One report per file | Frees nothing, since a report retains every version of its file, and a harmless turn would replace the report of a real overwrite |

## Backups

Every AutoCAD save deletes `x.bak` and renames `x.dwg` onto it, and nobody reads `x.bak`, so both steps look stale. Exempting "content renamed from the same name as my source" is
unsafe: two sites that write `x.new` and rename it to `x` match as well, and one edit would be lost. The exemption is therefore limited to known backup names.
Requiring that the backup was stored before its rename is too strict the other way: after quick saves over a slow link it was not, and the next office's save would copy `x.bak`.
A backup also counts if its successor was saved by the same site, or later.

### Interrupted saves

A save that stopped after `x.dwg` became `x.bak` left that content where the next save discards it, and its tombstone, as a rename's, switched both conflict checks off.
Protecting `x.bak` at its delete cannot work, because a user's `mv x x.bak; rm x.bak` is the same requests. Undoing the rename would break the first half of that too.
So the protection stays with `x.dwg`:

- A stale client's rename to a backup name makes the copy at once. The finished save finds it by its save ID. The price is a copy when that save turns out to have equal bytes.
- The tombstone is marked, with a field that older builds already store, and a save at any site conflicts with the version beneath it.
- A save that was renamed aside before it was stored goes into the entry's history, or to a conflict name if another site's save was first.

## Faults that the tests found

- A temporary file that is created and renamed before it is stored leaves no trace in the bucket, so its name goes back to an older stored tombstone. The derived epoch
  took that for a remote change, and 50 quick AutoCAD saves made a conflict copy of the temporary file. A tombstone of an earlier save by this site now keeps the local epoch.
- Two sites that take turns through one fixed name (`x.new`, Git's `index.lock`) made a copy of the other's intermediate file whenever it had been stored. A tombstone now says whether
  its content was renamed, and another site's rename leaves nothing to protect. A first version exempted every tombstone at a temporary-looking name. The simulation showed that this loses an
  edit when the document itself has such a name, because the tombstone is then a step of the stale save.
- A read on a full disk could not journal its base, and the client's later save replaced a newer version. The read must still succeed, so the record now stays in memory until there is space.
- Of ten rules and syncs removed one at a time, six went unnoticed at first. Syncs took no simulated time, so the background sync always beat the power cut, and several scripts
  kept both versions only because the remote one was less than 30 seconds old.

## Flushed data that is discarded

Seed 52760 lost a version. A full disk kept a flushed file from becoming a version for a minute, and meanwhile it hid another site's save. Its writer
had no base, since reading back one's own flush sets none, and then saved by renaming a new file onto it. That discarded the flushed data together with
the conflict check that was due for it. A rename now takes that check over, and a delete leaves the flush's lineage as the writer's base.
Setting a base at every flush was rejected: it costs a record per flush, and would have hidden the rule for content that arrived in the last 30 s.
