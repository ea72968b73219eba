# pairs4-2: a restriction of an archived file landed on the next file at its old name (open)

- **Found by** a model tester of pairs.
- **Symptom.** A user renamed a file, saved a new one at the old name through a temporary file, and restricted the renamed one before the rename was stored. Both were restricted.
- **Cause.** The fix of [core3-4](core3-4.md) took the user's own save for one that raced the rename.
- **Tried and undone.** A revocation skipped a previous name at which the same user had saved since the rename, and waited up to 5 s for that save. A cut-off office's edit of the original then took the name without
  the revocation ([pairs5-1](pairs5-1.md)). The state cannot tell that edit from one of the new file, since both continue one document. Granting too little is the lesser error.
- **Test.** `access/archive_restriction_in_backlog_lands_on_document.py`, an expected failure.
