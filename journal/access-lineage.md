# Revocations by lineage

## Problem

A rename that races a save, a conflict copy and an import each give a second file a snapshot of an ACL. A later revocation looked for those files
through chains of renames, with one function for each race. Each found one file, in one order of arrival. Seven scripts showed leaks that were left:
[core3-4](bugs/core3-4.md), [pairs5-1](bugs/pairs5-1.md), [pairs5-2](bugs/pairs5-2.md), [pairs5-3](bugs/pairs5-3.md),
[operator6-8](bugs/operator6-8.md), [operator6-9](bugs/operator6-9.md) and [leads-13](bugs/bucket-7.md).

## Decision

From format version 4 on, row `l` lists the live files that descend from a document, and holds its merged revocations. `namespace/lineage.go` has one rule:
**a revocation reaches every member that its author did not see as a separate file.** A revocation and a version each carry the feed position at which
they were accepted, so the apply function can tell which were concurrent. The local view runs the same function on pending changes.

## Options

Only the chosen column was built. The others were rejected against existing scenarios or by arithmetic.

| Question | Chosen | Rejected |
|---|---|---|
| The ID | The document ID, plus `copied_document_id` as a pointer to the parent. Files of version 3 have both already | One new ID that copies share. A user who restricts a conflict copy would lock everybody out of the original, and older files would need a migration |
| Who gets a revocation | Members that its author did not see | Every member without a later ACL. Restricting last year's archive would restrict this year's document, and the scenario "a revocation on a revived old name stays there" forbids it |
| When | In the apply function, into the entry | At the access check. Every open and listing would read a second row, and history, export and restore would each have to repeat it |
| Which documents have a row | Those that were renamed, copied or saved by temporary file, or that leave with a revocation | All with a revocation. Replacing an inherited ACL is one, so a migration would add a permanent row for each file |

## What each part closes

| Part | Closes |
|---|---|
| A revocation restricts newer members | core3-4, pairs5-2, pairs5-3, operator6-9 |
| A version gets concurrent revocations | pairs5-1 |
| `import` reads the lineage of its key | leads-13 |
| With that, a temporary file continues a document that inherits its DACL | operator6-8 |
| A temporary file continues a document whatever the order of its entries | The last scenario of `racing_revocations.txt` |
| A replay links the renames of the first release to their files | The rest of [operator-12](bugs/operator-12.md) |

## Wrong guesses

- **That a conflict copy keeps the list of its ACL's changes.** One of the two ways to make a copy dropped it. The copy then seemed to lack its document's
  oldest revocation, which undid a later grant. A scenario about streams found that. Both ways keep the list now.
- **That revocations are rare.** Each save by another user's temporary file changes the owner, which version 3 counts as one. Such changes are marked, and stay out of lineages.
- **That one more cached row is free.** Resolving a pending save read its lineage under the view lock, which `TestUncachedRowsAreReadOutsideTheViewLock` caught.
  A save in place needs no lineage, since it is merged with a member.

## What remains of the searches

Version 4 no longer uses `races_rename`, the search by a metadata change, `RestrictRacingCopy` or `restrictByRenamedFile`, and writes rows `q` only for
temporary files and backups. None of that code could be deleted: old batches must give the same rows, and a volume in a rolling upgrade is at version 3.
The last two can go when version 3 is no longer served. `Resolve` and the importer still read the old rows and chains, since a revocation from before
version 4 is in no lineage, and filling the rows at the upgrade would scan every entry within one batch. The two names of one unfinished rename still
exchange revocations directly.

## Cost

A file that another site saves or renames while its relative is restricted can get the revocation, although the author saw it. The requests do not say
which file an application edited, and too few rights are the safer error. [links3-4](bugs/links3-4.md) stays, and [pairs4-2](bugs/pairs4-2.md) needed a branch ID.

A lookup of a stored file runs no new code. `BenchmarkVolume`, alternately on 2 cores of a busy machine, shows no difference beyond its noise:

| Operation | Before | After |
|---|---|---|
| Stat, µs | 1.26, 1.78, 1.88 | 1.81, 1.86, 1.44 |
| Save by temporary file, ms | 1.70, 1.67, 1.59 | 1.56, 1.61, 1.72 |
| Allocations of that save | 1,104, 1,114, 1,105 | 1,174, 1,149, 1,202 |

The size of the new rows in a large index was not measured.
