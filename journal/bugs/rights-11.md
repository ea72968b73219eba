# rights-11: a restore made inherited entries explicit

- **Found by:** A model that tested access rights.
- **Symptom:** A later revocation on the directory missed the restored file.
- **Cause:** An entry of an intersection was inherited only if both sides were.
- **Fix:** A restored file's entries keep the flags of its present descriptor. A conflict copy's entry is inherited if either side is.
- **Test:** `test/regression/access/restore_makes_inherited_entries_explicit.py`, and `TestEffectiveAccessMatchesModel`.
