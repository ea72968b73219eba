# pairs4-2: a restriction of an archived file landed on the next file at its old name (partly fixed)

- **Found by** a model tester of pairs.
- **Symptom.** A user renamed a file, saved a new one at the old name through a temporary file, and restricted the renamed one before the rename was stored. Both were restricted.
- **Cause.** The fix of [core3-4](core3-4.md) took the user's own save for one that raced the rename.
- **Fix.** A revocation skips a previous name at which the same user and site have saved since the rename. It waits for that save to be stored, because a save that is stored second gets it in any case.
  It does not wait if another office has saved there: a first version did, and left the conflict copy of that save unrestricted.
- **Test.** `revocations_in_renames.txt`, `core3/archive_restriction_lands_on_document.py`.
- **Cost.** Such a revocation is published up to 5 s later.
- **Limit.** If that save takes longer, or the revocation shares a put with the rename, the new file still grants too little. `core3/archive_restriction_in_backlog_lands_on_document.py` is an expected failure.
  Two remedies were rejected without being written. An unbounded wait delays a revocation behind an upload. Granting the right again at the old name can follow the document to the archive in a race.
