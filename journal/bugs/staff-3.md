# staff-3: keeping the copy locked out the other author

- **Found by:** A model that tested the page for staff.
- **Symptom:** That author's page said "No conflicts", and they lost the file when the copy was kept.
- **Cause:** The copy grants only what both ACLs grant, and it brought that ACL to the file's name.
- **Fix:** See [staff-2](staff-2.md). The page tells an author who may read only one side that the conflict exists.
- **Test:** `test/regression/portal/keep_copy_locks_out_colleague.py`, and `TestEffectiveAccessMatchesModel`.
