# rights4-1: a failed delete revokes rights that another site had kept

- **Found by:** a model tester, in the second fix of [clients10-2](clients10-2.md). df049876 does not have it.
- **Shows as:** a cut-off office deletes a file. Another moves it to another project, or gives a user an own entry, and removes that user from the old project. Once the first office reconnects, the user is denied.
- **Cause:** `Reconciliation.inheritMissedRevocations` takes every site's revocations since the delete, but only the deleting site's could have missed the file.
- **The other order:** if the delete is stored first, `restrictRevivedFile` does the same with the revocations of the site that brings the file back. That is older.
- **Test:** `access/failed_delete_revokes_rights_that_another_site_kept.py`.
- **Fix:** Only the deleting site's own revocations are applied. The script failed before, and those of clients10-2 still pass. No cost.
