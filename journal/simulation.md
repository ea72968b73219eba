# The deterministic simulation

## Problem

The promises must hold under crashes between any two steps, and the code that is checked must be the
production code.

## Options

| Option | Verdict |
|---|---|
| Write the sync engine as a state machine with events in and effects out | Deterministic by construction, but every retry loop becomes explicit states. Not built |
| `testing/synctest` with real goroutines | Simulated time, but the order of goroutines is not replayable. Used for the scenario scripts |
| Blocking code on an injected runtime, run as coroutines (`iter.Pull`) | Chosen. Production code reads normally, and an architecture test forbids goroutines, channels and the real clock in it |

A crash clones the disks at that instant and lets the dead process unwind on its own copies, with its
network cut. So a crash can fall between any two disk operations without unwinding through held locks.

A seed takes about 50 ms and 10,000 task switches without collection, and about 80 ms with it.

## The oracle

Each save has unique bytes and a unique size, so the checker can tell what a name holds without
reading it, which would change the base records. The model records who was entitled to replace what:
an editor its parent, a client anything from its own site, and a client that never loaded the name
anything older than 30 seconds. At the end every acknowledged save must be visible, or have an
entitled successor that is.

The most productive check was a step invariant: after every put, each edit is still the head of some
key. It fails at the faulty put rather than minutes later, and it catches states that only matter if
the writer never returns.

## What it found

| Seeds run | Failures | Product faults |
|---|---|---|
| 5,000 | 118 | Opposite renames removed a file from both names; a put looped for ever; two sites copied one save twice; a document with a temporary-looking name lost stale-editor protection; a backup made a needless copy |
| 8,000 | 49 | A conflict copy renamed back was overwritten silently; a late duplicate make recreated a merged directory; a dependency cycle through a reused copy |
| 8,000 | 3 | A copy that was about to be deleted counted as protection; a full disk made the gateway exit and left flushed data unsaved |
| 192,000 | 33 | Equal bytes merged although the local ones had moved on; a merged make was replayed; flushed data recovered onto a lost index made a copy; a gap in conflict names |
| 448,000 | 26 | A half-rebuilt index was served; reads went on after a failed sync; one client's save absorbed another's unchecked flush; an earlier-dated put followed a later one |
| 512,000 | about 85 | Mostly the new collector (`garbage-collection.md`); a read on a full disk and a read of a file replaced meanwhile left no base; a rename kept deleting its source after its destination was dropped |
| 1,000,000 | 16 | A reader saw a save that a crash undid; the cache index listed items that a power loss had taken; a conflict copy waited for a directory operation that waited for it; an outage used up a copy's wait for earlier names |
| 1,000,000 | 1 | Rebuilding a lost index made an old version the one served |
| 1,000,000 | 0 | |

`local-view-and-uploader.md` explains the design changes. The first 5,000 seeds found the faults that a
user would meet in a week; the rest need two or three coincidences, and only volume found them.

## Where the oracle was wrong

- It took the first half of a file that was still being created at the same site for an older version.
- It judged entitlement before a pause rather than at the rename after it.
- It did not follow the old path of a renamed directory, and it expected a base to carry over to
  another directory that had taken the path. The second is now a stated limit.
- It compared trees while a dead process's late request was still changing the feed.
- It counted a client as ignorant of a read whose reply a crash had lost, or whose sync had failed.
- It ignored that the arrival window can end between the two renames of a save.

`assumptions.md` has an independent review of these changes.

## What it missed

The history checker on real processes found cached files unreadable after a kill, and files that
vanished in saves slower than the tombstone hold. The simulation had no check for the second until then.

A first mutation for "publish the head that a put lost to" blocked the put for an hour, which fails
for the wrong reason. Removing the rule faithfully fails no seed in 5,000, because the winner's intent
is resolved anyway. Moving a remotely changed name to the front of the queue had no effect either: the
lanes hold 512 files, and freshness was checked in the index, not in what clients see.

Freshness is now also checked in the view, and 3 seeds in 128 end with a probe. One puts a save behind 36
files in a lane of one over a slow link. The other cuts off the winner of a race before its outcome, while the
loser resolves no intents. The second rule is therefore redundant under the default timing: it saves the 5 to 10 seconds
of intent resolution, and the probe shows that it works alone. The mutants failed within about 120 seeds. Giving every seed a backlog
was rejected for its cost: a probed seed takes 40% more steps on average.

## A million seeds after the parallel saves

Seed 52760 found a lost version (`base-versions.md`). At 6a38383, two of the million failed, and the first guess was wrong for both.

- **803013**, an extra `.bak` copy, was blamed on the oracle. The product was wrong: with skewed clocks, the later of two backups was dated earlier. A backup is now dated after the version that it holds.
- **984281**, a change applied after 38 s, was blamed on a feed timeout. The probe was wrong: it had disabled the resolver, and then expected a name that only the resolver reveals (`feed-ordering.md`).

## A name that is deleted, and one global order

The audit found an ordering fault that no seed could (`void-deletes.md`). The workload gained a fixed name that users also delete and rename away, and the oracle
one order graph per name. After the first fix, 14 of the first 144,000 seeds failed, and after fixing those, 12 of a million.

| Product fault | Coincidences |
|---|---|
| A void delete stopped being void | The collector had stripped the remote tombstone |
| A deleted version was served in an outage | A local delete, then an index rebuild whose prefetch passed through that version |
| One save had two copies | The duplicate's put was chained, which skipped the check for duplicates |
| An old disk stored its flushed data over a later edit | The copy had no index, so the data was recovered after catching up |
| A cached file was unreadable in an outage | A remote delete and create were dated by two clocks a day apart |
| Start-up took 30 s on a slow link | It waited for pending saves whose only new head was a fence |

Each change to the oracle had a second reader.

| The simulation was wrong | Now |
|---|---|
| A disk older than the retention period stored a collected save again, over a tombstone | A stated limit: nothing shows that the save was stored. That content is exempt from the order |
| Two sites' backups of one content counted as one save | Backups are compared by save ID |
| A read that overlapped a local delete counted as caching the name again | It does not |
| A version that arrived while a rename waited did not count as renamed | The destination is examined afterwards too |
| A write that survived one restart unsynced was lost in the next | Pebble syncs what it recovers, which `internal/storage/kv` now tests |
