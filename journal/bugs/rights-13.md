# rights-13: setting the group during an overwrite undid another office's revocation

- **Found by:** A model that tested access rights.
- **Symptom:** The revoked user had full control again.
- **Cause:** The overwriter's handle showed its deferred DACL without the revocation, so the next change counted as a grant.
- **Fix:** The handle shows the deferred descriptor merged with the present one.
- **Test:** `test/regression/access/second_descriptor_change_undoes_revocation.py`.
