# The desktop matrix

## Problem

The simulation, the history checker and the audit all passed at f44568d, yet a laptop that changed offices made a colleague's edit leave the share.
Their clients keep one identity, and read a file only to edit it. The conflict rules also trade one error for the other, and nothing counted both.

## Design

`sitefs-testbed desktop` was written from the specification of the verdicts, before their new code existed. It uses only SMB and the `sitefs` command,
so one binary measures any build.

| Question | Choice | Rejected, without building it |
|---|---|---|
| Real processes or the simulated clock? | Real processes. Several faults lay between the SMB layer and the file system: a notification that overflows, a client's address | Scenario scripts take no time, but call `vfs` directly and cannot run an old release |
| How do 1,652 cells wait for 30 s? | Each has a directory, and gives up its concurrency slot while it waits. Cells that need a fault share a cluster for that fault and meet at a barrier | A configurable window would not test the product's own, and an old release lacks it |
| Which edits are in a retained version? | A document is a set of edits, and its size encodes that set, so `sitefs versions --json` suffices. Files are compared byte for byte | Opening each version. `test/admin` does that for retention itself |
| Does `X.bak` hold an edit? | No: the next save deletes it | |

Where no server could tell a reload from a background read, as for a scanner beside an application with neither handle nor lock file, a cell accepts a copy or a retained version.
One edit is exempt: in `second-program-saves`, the user's own edit in a second program, which that user overwrites from the same computer.

## Results

| Build | Cells | Lost edits | Missing copies | Needless copies | Needless reports |
|---|---|---|---|---|---|
| f44568d, cells that expect a copy | 755 | 270 | 198 | 270 | |
| f44568d, a copy or a retained version | 288 | 235 | | 0 | |
| f44568d, a retained version | 153 | 324 | | 9 | 0 |
| f44568d, no conflict | 456 | 0 | 0 | 219 | 112 |
| **f44568d** | 1,652 | 829 | 198 | 498 | 112 |
| With retention, verdicts and the merge | 1,652 | 0 | 0 | 6 | 0 |
| **And backups recognized by their document ID** | 1,652 | 0 | 0 | 0 | 0 |

f44568d marks no version as retained. So its lost edits include those that it reported as possibly overwritten, which it kept until the report was dismissed,
and those that a user deleted on purpose. Its needless copies and reports differed by 2 between runs.

The 6 were `outage` and `saves-over-recent` with `coreldraw`, whose backup name the gateway does not know. Both are real collisions, in which the backup got a copy beside the document's.

## Wrong guesses

- `turns-after-crash` first overwrote the user's own stale lock file and expected no copy; 8 cells got one. A running application rewrites its lock file with the same requests, and the specification counts it as held.
  That case is now `turns-under-own-stale-lock` and accepts a copy. In `turns-after-crash` the user deletes the lock file first.
- The first scanner read the document after any notification of its directory. One about a lock file or a backup can precede the document's own, and the read was then rightly a load.
  It now takes every queued notification first.
- The database clients first asked for delete access, which kept the observer out.
