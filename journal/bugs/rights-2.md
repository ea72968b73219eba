# rights-2: a save by delete and create dropped a racing revocation

- **Found by:** A model that tested access rights.
- **Symptom:** The revoked user read the new file, and the restricted version through history.
- **Cause:** The new file was another document, so no merge or lineage reached it.
- **Fix:** It continues the document, as a save by temporary file does, if it has the removed file's creation time, site and user, and the same or the inherited DACL. The format is unchanged. Cost: a lineage row for each file that is saved so.
- **Remains:** By the code, a revocation that was made before the delete counts as seen if it arrives after the delete is stored and before the new file's first flush. A new file with a DACL of its own is still another document.
- **Test:** `test/regression/access/recreating_save_drops_revocation.py`, and `TestEffectiveAccessMatchesModel`.
- **Regressions:** rights2-1 and rights2-2, whose fix narrows the case of the inherited DACL.
