# operator9-6: a revocation on a backup closed the document

- **Found by:** A model that tested the operator's tools and access control.
- **Symptom:** After an unstored rename and a save by backup and create, a revocation on the backup reached the document. A regression from the fix of rights-2.
- **Cause:** It spread to the document's earlier name, and from there to the new file, which was in the backup's branch.
- **Fix:** A new file whose document has such names starts a branch, which the revocation then skips. Cost: none measured.
- **Test:** `access/revocation_on_backup_closes_document.py`, which failed without the fix.
