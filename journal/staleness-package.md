# The rules for stale saves in their own package

## Problem

`vfs` was one scope of 25,622 lines with 374 methods on `Volume`. Load records, evidence and rechecks could reach any handle, branch or node, so they had no tests of
their own, and every change to listings or conflicts shared files with them. The rules are frozen until real traffic shows which of them matter, and nothing counted that.

## Result

| Package | Lines without tests | Exported functions | Job |
|---|---|---|---|
| `staleness` | 5,067 | 33 | Load records, evidence and rechecks |
| `localstate` | 733 | 48 | Tables, keys and typed access, which `vfs` needs too |
| `comparison` | 227 | 11 | Comparisons of cached content, which `vfs` needs for redundant writes |
| `byterange` | 150 | 18 | One range and one set, in place of those of `vfs`, `openfile` and `conflict` |

The two moves took 5,329 lines and 75 methods of `Volume` out of `vfs`. A tool that read the type information did the moves and renames. Only the functions that touched a handle were split by hand.

**The aim of 25 exported functions was missed.** The estimate had 7, but `vfs` reports seven kinds of read (`Reader`) and asks for verdicts at seven points, and the repair of packages and
old paths reads load records too. Merging those behind a parameter would lower the count and not the coupling. The interfaces in the other direction have 31 methods.

## Options

| Option | Outcome |
|---|---|
| Move the records, the verdicts and the rechecks in three commits | Not built. A verdict schedules a recheck, which decides again and writes records, so each intermediate state would export most of the records' helpers |
| Move the files and export what `vfs` still called | 57 functions, counted by the tool. Moving the sequence of a save's checks too (`JudgeSave`, `RecordSave`) removed most of the excess |
| Return one `conflict.Decision` | One save can need several: for the name's version, each named stream, a removed version and a replaced directory's file. Later ones depend on the copies that earlier ones have staged, so each goes to an `Executor` at once |
| One `Run` for the package's tasks | Not built. The order in which tasks start is part of each seed's schedule, so `GetTasks` lets `vfs` keep it, and totals stay comparable |
| The rule as a field of `Decision` | Not built. Code and tests compare decisions for equality. `DecideWithRule` returns it beside the decision |

Still in `vfs`: the counting of a handle's reads, the judgment of a package's members (`replaced_member.go`), collisions between open handles, and the expiry and merging of local records.
`storage/cache` still has its own `byteRange`. `byterange.Set` keeps both former ways to bound a set, because either changes a result beyond 4,096 ranges.

## Evidence that nothing changed

| Check | Result |
|---|---|
| Totals of `simulate` for the main move and its parent | Equal for 2,000 plain seeds, 2,000 with `--smb`, and 500 each with `--pairs` and `--extended` |
| The same for the move of the tables, and for the merged ranges | Equal for 30 and for 100 seeds in each mode |
| `Decide` before and after it named its rules | The same decision and the same comparisons for 5 million random inputs |
| The former range set and the merged one | Equal over 60,000 random changes, 49,000 of them at the bound |
| `BenchmarkVolume`, three alternating runs on a loaded machine | 10.8, 11.7 and 13.0 CPU-seconds before; 11.5, 10.7 and 11.0 after. A save has the same allocations. An open, read and close has 69 instead of 62, since callbacks now pass through interfaces |

## The metric

`sitefs_verdicts_total` has one series for each of 48 rules. A rule has a fixed verdict, and a test reaches each rule with random evidence. A count is an effect of the commit,
because a transaction is repeated for each comparison of content that it needs.

## A lead

`runLateRebase` retries after `ErrDiskFull`, but `sealLateRebase` returns the cache's own error for a full journal, which does not wrap that. If the journal has room again by the next commit,
the stale editor's own document is then dropped with a warning, and only the mix remains. This comes from reading the code, and was not reproduced or changed.
