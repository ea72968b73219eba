# Write sessions

## Problem

Until 9e351ba, all devices of an office wrote into one working copy. The gateway then tried to separate their bytes by guessing whether the file was
a document, a log or a database. Each guess that prevented a loss added a needless copy or an error, and `vfs` grew from 532 to 1,452 `&&` and `||`.

Examples did not show how much was left, so the orders of two programs' requests were enumerated. Three of the failures reproduce over SMB on 9e351ba:
[design-1](bugs/design-1.md), [design-2](bugs/design-2.md) and [design-3](bugs/design-3.md).

## The checker

`testbed/interleaving` has 26 programs that save a document: overwrite, truncate, in place, header last, flushed, aborted, refused, locked,
and with reads before, during or after the writes. It runs every order of every pair, alone and with a timer, a crash or a remote save at each position.
Other suites take turns at a database or a log, and must equal a plain file in every reply and in the result.

Its verdict uses only requests and replies:

- **Lost:** no file or reported version has a closed save whole. A serial result may lack blocks that their overwriter had read, or that one other file keeps.
- **Mix:** no serial order of the programs, each up to a flush, a close or a point at which it was read, gives the content under the name.
- Both are only counted, as **mutual**, where each device wrote after reading the other's bytes or size, or both locked. A database sends those requests.

## Options

| Two programs, no event | Cases | Lost | Mix | Mutual | Failed request | More files than writers |
|---|---|---|---|---|---|---|
| A plain shared file | 59,088 | 53,721 | 27,128 | 316 | 0 | 0 |
| One shared copy, whose state is reported before each unread overwrite | 59,088 | 27,642 | 25,090 | 212 | 0 | 0 |
| 9e351ba, the real `vfs`, sampled | 500 | 19 | 62 | 1 | 29 | 166 |
| The same on a named stream | 500 | 429 | 207 | 2 | 37 | 0 |
| Sessions, as a model | 59,088 | 0 | 0 | 136 | 0 | 2,286 |

These rows have the first 23 programs. The shared copy is `shared_copy_test.go` in 6ad41244, which the next commit removes. It keeps almost every byte,
but in reported versions that each hold parts of both saves, and in 41,090 cases a closed save is only in such a version. It never fails a database.
9e351ba did: of 500 sequences of turns, 71 had a needless copy, 13 the wrong content and 17 an error.

Sessions were chosen. With all 26 programs, at 52ddc0c7 (`go test -v -run EveryInterleaving ./internal/filesystem/openfile`), no case has a loss or a mix:

| Suite | Cases | Mutual | Only in a reported version | More files than writers |
|---|---|---|---|---|
| Two programs | 78,877 | 139 | 0 | 3,385 |
| Every flush published at once | 60,949 | 41 | 50 | 22,893 |
| The same, after a third device's save | 60,949 | 40 | 33 | 24,698 |
| A timer | 899,514 | 1,666 | 36 | 151,606 |
| A crash | 899,514 | 397 | 0 | 6,770 |
| A remote save | 899,514 | 1,374 | 0 | 36,398 |
| Three programs and timers, sampled | 100,000 | 165 | 50 | 16,365 |
| Turns, slots and logs, which equal a plain file | 42,672 | | | 0 |

A reclaim is no step of the model, because the session stays open. The model's check for stale saves is ideal, so `TestInterleavings` in `test/scenarios`
runs a sample of each suite on the real `vfs`, for the data and for a named stream. At 52ddc0c7, 1,000 cases of each suite had no violation, nor had these whole suites:

| Real `vfs` | Cases | Mutual | Only in a reported version | More files than writers | Needless notice |
|---|---|---|---|---|---|
| Two programs | 78,877 | 138 | 23 | 22,429 | |
| The same on a named stream | 78,877 | 135 | 155 | 26,508 | |
| Turns, slots and logs | 6,594 | | | 0 | 1 |
| The same on a named stream | 6,594 | | | 0 | 6 |

The real `vfs` has seven times the model's surplus copies, about as many as 9e351ba. Its journal holds one draft of a file, so a diverged flush is published at once,
and the first part of a save remains as a copy. Keeping a diverged draft until its close, as the model does, would remove most of them.

The real run found what the model could not, all where the sessions meet the check for stale saves:

- That check waived the copy of a diverged head whose last flush was by the same device. A divergence is proof, so it no longer asks.
- It judged only the committing device, by all its reads. Writes that it had merged from a stale device, or made before its first read, replaced a closed save unseen. They now give a notice.
- It judged each flush of a shared named stream against the device's last write, and made copies of turns.

## What each rule is for

A state maps byte ranges to writes, and has a version vector. Two states merge if every byte has a write that builds on the other one.
Of the further rules, the first three and the sixth were reasoned beforehand. The others come from a failed case or script. `TestRules` has the cases, each with a mutation.

| Rule | Without it |
|---|---|
| A flush merges with the head and the drafts, so a stream has one draft | With a draft for each session, a reader sees one of two flushed slots, and recovery makes a copy of a shared database |
| A truncation marks only the bytes that it removes; the size has its own origin | Marking to infinity makes every append after a log's rotation a conflict |
| A write below the session's own size is an append only after a size query | A header at offset 0 follows a colleague's truncation, which is design-1 |
| A session that has written ignores an unfinished overwrite by a device that has read nothing | Design-1 again, with one size query before the header |
| A save that a flush's merge splits is kept until the other device has finished | A writes half, B reads it, overwrites it and flushes, A finishes, B finishes: the copy has half of each |
| A displaced session follows its copy while its rival is open | Two diverged loggers make a copy at each publication |
| It may not replace a former head of which it overwrites unread bytes | A third device's closed save, which only that copy had, is gone: 6 of 100,000 |
| A lock merges only the writes of devices that lock, and excuses a whole save only with a read | A locked rewrite erases an unread save; a lock in mid-save mixes two |
| A logger that writes at offset 0 follows a closed truncation, and its unflushed rows are reported | A log that is never flushed cannot be emptied |
| So does one whose next request is its close | The emptied file ends as zeros and those rows ([review-2](bugs/review-2.md)) |
| A session that has left a hole at offset 0 is no logger | A save that writes its header last is reduced to that header: stall2-4 regressed |
| A first write that would leave a hole takes in the content that fills it | A slot of a new, unflushed file gets a copy ([saves7-7](bugs/saves7-7.md)) |
| A small first write after offset 0 goes on top of what an open device has flushed | A file of initialized slots is split |
| A device that has read nothing writes on top of a small published update | Two devices that take turns at one record split the file |

## Wrong guesses

- **That a flush must not merge.** The first model lost 79 more saves when flushes became versions. But a timer can publish a flush at any time,
  so that case had to be right anyway. Once it was, drafts for each session had no use.
- **That replacing unread bytes can be a failed merge,** which would need no snapshots. Reasoned, not run: a database whose locks are in another file
  reuses free pages unread, and would be split for as long as it stays open. So the merge succeeds, and the replaced state is kept.
- **That a lock is a read of everything.** The first model assumed so and passed, because none of its document programs locked. Three regression scripts failed.
  The stricter rule then made a copy of a persistent SQLite journal at each turn, since that is rewritten unread. `vfs` now counts the start of a transaction as a read of the journal.
- **That a displaced session always follows its copy.** It gave 3,856 surplus copies in 42,609 cases, where the final rule gives 22,893 in 60,949. But a user who saved again
  did not find that save under the name, against P4. The surplus is the flushed first part of a save that was still in progress.
- **That a blind write may go on top of any head.** Stale saves then went on over each other's parts: 115 mixes in 60,949.

## Cost

One session needs no second buffer, and its consecutive writes are one extent. A merge visits only the extents that the target lacks, through a second index by write.
Compaction gives one ID to all writes that the same live states include, so a log has a few hundred extents after any number of rows, even beside an idle handle.

`go test -run xxx -bench . ./internal/filesystem/openfile`, three runs on a shared AMD EPYC core:

| Microseconds | 1 writer | 2 writers | 16 writers |
|---|---|---|---|
| A sequential write | 0.18, 0.21, 0.21 | | |
| Append and flush | 5, 6, 5 | 18, 17, 18 | 93, 90, 111 |
| Open, append, flush and close, beside idle handles | 82, 83, 90 | 71, 91, 84 | 93, 81, 96 |
| Lock, read, write two pages and flush | 17, 18, 16 | 29, 27, 31 | 158, 137, 138 |

## Limits

- Two open writers that replace the same bytes without reading or locking get two files, unless the earlier write is flushed and one of the last two rules applies.
  That includes two appends at one offset.
- Compaction, which starts at 256 extents, forgets who wrote published bytes. The rules for split saves and for replacing a copy then see less. Merges are unaffected.
- The checker's files have at most 8 blocks, and three devices are only sampled.
