# Revocations, file IDs and stored prefixes

## Problem

At `41f4e4e`, 207 seeds in a million undid a revocation, 138 showed one file ID twice, and 60 put an ACL on another file. Each earlier fix had removed one interleaving.
Traces of every pending change and every applied outcome showed five mechanisms:

| Mechanism | Seed | Replaced by |
|---|---|---|
| The merge judged a queue by its last change, and a put stored a prefix | | `replica.CanBeHead`: a prefix that the merge would not keep goes to history |
| A descriptor was merged against guessed bases, and a temporary file's DACL was recognized by the hash of a stored one | 54015, 22190 | A list of the changes that a descriptor results from |
| A put dropped changes of metadata that its head did not carry | 2516, 36399, 64718 | `Reconciliation.Retire` publishes each one that the holder of its file ID lacks |
| The view predicted file IDs name by name, and the uploader hid temporary names from the apply function | 6134 | An index of pending renames by file ID, and a location row for every rename |
| A queue that became a conflict copy gave all of its files one ID | 3813 | One ID for each document |

## Options

| Question | Option | Verdict |
|---|---|---|
| Prefix | Store a merged queue only whole | Not built: a swap of two names needs a prefix, and so do more than 32 saves |
| | Supersede all but the last change at the merge | Not built: superseded renames that wait for each other become conflict copies |
| | Mark the versions that cannot be the head, and supersede only a prefix that has to leave | Chosen |
| Descriptors | One descriptor for all files of a document | Not built: restricting `x.bak` would restrict `x.dwg` |
| | A right that one side lacks needs a listed grant that it has not seen | Chosen. A full list then fails towards denial, with a report. A property test merges states in any order |
| A file that returns | Revocations in a bounded table of hashed slots | Not built: it would lose some |
| | A row for each file ID, and for each document at a name | Chosen. The rows are never removed |
| Temporary names | Give a temporary file a new ID if it may be stored after its rename | Removed again. Restored disks found a gap in the view, and its fix one in recovered drafts: 3 of 35,295 seeds |
| | Record every rename | Chosen. It costs a row for each file that was last saved by rename |

## Results

To make the races frequent, a temporary build gave every seed only the operations on ACLs, or mostly renames and swaps. The counts are of these three checks, and of the new one for stale DACLs.

| After | ACL seeds | Failed | Rename seeds | Failed |
|---|---|---|---|---|
| The first version of the five replacements | 10,000 | 1 | 10,000 | 3 |
| Revocations that outlive their file; the view skips row `m` only for a new file | about 27,000 | 0 | 30,000 | 2 |
| A row for every rename | 23,907 | 1 | 28,589 | 1 |
| A directory merge counts as a rename | 41,142 | 1 | 44,446 | 0 |
| A revocation stays with the file ID that it was made to | 125,502 | 1 | 86,428 | 0 |
| A stalled save continues its file; a temporary file from an old disk gets later revocations | 40,890 | 0 | 36,564 | 0 |

## Wrong guesses

| Guess | What happened |
|---|---|
| Most of these failures come from stored prefixes | None of the traced seeds did. A scenario showed that fault instead: a merged tag vanished between two puts |
| A superseded prefix is done once it is in history | The temporary file's tombstone followed, and the edit was under no name until the rest of the queue |
| Only a file that was stored can have been changed elsewhere | Its put can succeed without its gateway learning of that |
| The first name that has the document is the source | The revocation was at a later name |
| So merge with every name that has the document | A new backup got the rights of the one that it replaced. Only revocations apply, and none from a backup |
| The base of a queue's streams is that of its first change | A put had stored a tag unnoticed, and that tag then beat its own successor as a remote write |
| The new check for stale DACLs works, since no seed fails it | It never ran, because a save counts as a gap until it ends. Its mutation showed that |

## The cost of planning

Allocations for each save in `test/scenarios`, on a loaded machine, which is why no times are given:

| Benchmark | `f44568d` | Before | After |
|---|---|---|---|
| `BenchmarkVolume/save`: one client cycles through 200 names | 475 | 1,171 | 669 |

Before, a quarter of the profile collected groups of more than 64 names and rejected them. Counting the names first leaves 3%. The same step stopped formatting an author for each job;
the two were not measured apart. Planning an uncontended save (`BenchmarkStoredSave`) was 11% of the profile against 6% at `f44568d`, and no single function stood out: a Word save takes 14 plans.
