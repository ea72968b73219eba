# rights-5: a revocation left discarded conflict copies and deleted backups readable

- **Found by:** A model that tested access rights.
- **Symptom:** The revoked user read both through `.sitefs-versions`.
- **Cause:** History led back to the document only from a temporary name.
- **Fix:** It also does from a backup or conflict copy that no longer exists. The copy of an unrelated file that was created at the same name is exempt, since its author may have no rights on the other. Cost: a read of the history of one more name.
- **Test:** `test/regression/access/removed_relative_keeps_history_open.py`, and `TestEffectiveAccessMatchesModel`.
