# rights-4: a restored file or conflict copy lost its protection from inheritance

- **Found by:** A model that tested access rights.
- **Symptom:** The next change of the directory's ACL gave the revoked user the file again.
- **Cause:** `Restrict` kept the control flags of the older descriptor.
- **Fix:** For restores see [rights-1](rights-1.md). A gateway makes a conflict copy with `merge.RestrictWithInheritance`, which is protected if either side is. From format version 5 the apply function does the same when a revocation reaches a stored copy.
- **Test:** `test/regression/access/restriction_loses_protection.py`, and `TestEffectiveAccessMatchesModel`.
- **Import:** `import` had the same mistake for conflict copies, returning files and replaced directories. It uses the same function; see `TestRestrictedImportKeepsProtectionFromInheritance`.
