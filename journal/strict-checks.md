# Restoring the checks

Several limits and excuses had been loosened after runs failed. Each new case in the checkers' own tests for K52 and K53 was seen to fail on the old checker.

| ID | It was | Now |
|---|---|---|
| K52 | Both checkers excused a missing file after any save of over 1 s. `check` did so until the site saw a later save | Only after a save that failed or took over 12 s, and only until that save or its retry is due |
| K53 | A save that no third site read had 60 s to appear, and a read in an outage 6 s. A lost disk excused 10 s of saves | 30 s from the acknowledgement, 5 s with the open and close, and 5 s |
| K54 | An endlessly flushed file had 38 s to be stored | 8 s, while the flushes continue |
| K56 | The simulation missed six kinds that testers found | A theme renames a file that is open, tagged and saved through a reused temporary name. Six probes each have a mutation that undoes a fix |
| K56 | `check` missed the same six kinds | It has a probe for each. Four fail reliably on real gateways that are built with the mutation |
| K57 | In `check`, any collision of a file justified every later copy | Only one that was not yet due at the copy's site |
| K58 | Cells that accept either outcome needed no report | Without a copy they need one, and three behaviours need the copy |
| K63 | The upgrade tests skipped without the released commits | They still do in `make test`, and `.ci/run` fails |

## What did not work

- The random theme alone found none of three undone fixes in 2,500 seeds each: an open handle's document, a stream across renames, and a cycle of uploads. Hence the probes.
- In `check`, two versions of the probe of a handle across a rename passed with their mutation, the second in 10 runs. The mutation that allows cycles among uploads failed only in the ninth run, which is too rare for CI.
- Requiring a *later* colliding save for each copy failed on a correct run. When a queue's first save loses, the later ones of its line follow it into the copy.

## The excuses

A model tester who wrote none of them judged the simulation's by reading, and ran 306 cells of the desktop matrix.

| Excuse | Verdict |
|---|---|
| A file is being created from the start of its open. A traveller's or old disk's save without its parent is a race. Flush probes wait for collectors | Allowed by the promises |
| Deleting an unread conflict copy makes no copy. A user's later unloaded save supersedes that user's copy | Allowed, but wider than needed: the first also excuses a copy that changed after its load, and the second ignores the client GUID |
| A turn may make a copy after an older version was served, or under a new GUID after a lost disk | The first hides K30. The second is allowed, except for two gateways with one name (K47). Neither is reset, so each excuses every later copy of its file |
| An old disk may repeat a save that was stored as a conflict copy | It hid K43, and is removed |
| Directory times are not compared | It hides K51 |
| Cells of the matrix that accept either outcome | They hide K16, K19 and K49, and hid the new edits2-6 and edits2-7 |

## Checks that are weaker than the manual

Model testers who wrote none of these changes judged them so, and they were not tightened (K55). The first two excuse only needless copies.

| Check | Weakness |
|---|---|
| The simulation's excuse for a copy in a pair ([seeds-2](bugs/seeds-2.md)) | It covers any member with a split time, ignores when a version arrived, and covers saves up to 5 s before a takeover. Without those 5 s, 1 of 1,000 pair seeds fails: 430 |
| `isTagged` | It accepts any tag |
| The scenario that the third fix of [K19](bugs/K19.md) changed | Its old input now expects a report |
| The mutation for the probe of flushes in `check` | It also removes the check of [stale patches](bugs/core6-1.md), which protects the same edit. The simulation and a scenario still guard the rule alone |

## Contradictions between documents

A model tester tried 14 of the 16 on the product; the other two are about the text alone.

| Subject | Result |
|---|---|
| Mkdirs, renames and deletes beyond `journal.max_records` | Broken: [operator2-6](bugs/operator2-6.md), open |
| Every save can be listed (two rows) | Broken: [operator2-7](bugs/operator2-7.md), partly fixed |
| Order within a directory; never discarding an edit; never a mixed file in a pair | Broken by K24, by K20 and limits-1, and by pairs-2. The last three are partly fixed |
| One copy for each editor | A restart starts a second copy, as the manual says. Nothing is lost |
| A handle's one version, waits for the bucket, slow requests | Broken: [promises-1 to promises-3](bugs/promises-1.md), open |
| Inheritance of imported files, names that `import` changes, runs with power losses | The product is right, and the sentences were corrected |
| Flushes (two rows), and the commands that print JSON | The documents agree |
