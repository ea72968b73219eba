# pairs4-2: a restriction of an archived file landed on the next file at its old name

- **Found by** a model tester of pairs.
- **Symptom.** A user renamed a file, saved a new one at the old name through a temporary file, and restricted the renamed one before the rename was stored. Both were restricted.
- **Cause.** The fix of [core3-4](core3-4.md) took the user's own save for one that raced the rename.
- **Tried and undone.** A revocation skipped a previous name at which the same user had saved since the rename, and waited up to 5 s for that save. A cut-off office's edit of the original then took the name without
  the revocation ([pairs5-1](pairs5-1.md)). The state cannot tell that edit from one of the new file, since both continue one document. Granting too little is the lesser error.
- **Fix.** From format version 4 on, a file that continues a document after its rename to an ordinary name gets a `branch_id`, which its later versions inherit. A revocation lists the branches
  that its gateway showed at the file's previous names, and skips those. A racing edit of the original has no such ID, so pairs5-1 stays fixed.
- **Rejected without building.** Exempting the new file's ID fails at its next save by temporary file. Listing the revocation as seen in the new file would pass that on to a racing edit, in the merge.
- **Limits.** A file that is saved after the restriction is [links3-4](links3-4.md). If the new file also lacks another revocation of the document, it gets both.
- **Tests.** `access/archive_restriction_in_backlog_lands_on_document.py`, and the last three scenarios of `lineage.txt`.
- **Second fix.** From format version 5, a revocation that reaches a branch leaves it the grants that only the changes of other branches have removed. A denial that those add still reaches it. Cost: none measured.
  `access/new_file_gets_both_revocations_of_archive.py` failed without the fix.
