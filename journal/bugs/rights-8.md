# rights-8: a locked file stayed open to a revoked user at its old name

- **Found by:** A model that tested access rights.
- **Symptom:** After another office renamed and restricted the file, the revoked user read its later saves until the editor closed it.
- **Cause:** A draft whose document had left its name had only its own descriptor.
- **Fix:** Its description gets the document's revocations, from the tombstone, the new name and the lineage.
- **Test:** `test/regression/access/open_draft_misses_revocation.py`.
