# leads-23: a returned imported file missed revocations on its directory

- **Found by:** a model, from the code. Another reproduced it.
- **Symptom:** A file without a descriptor was moved to a path without any, and `restore` or `import` brought it back to its restricted directory. A revocation that a client applied to that directory's children then missed it.
- **Cause:** Both intersected its inherited ACL with the default one. The default's entries are explicit, so the result's were, and clients replace only inherited entries.
- **Fix:** The default descriptor is no limit (`merge.IsDefaultDescriptor`).
- **Test:** `access/returned_import_misses_revocation.py`.
- **Limits:** Files that have returned already keep their entries. Like any file with a descriptor, one that an import made in a restricted directory gets only the changes that a client applies to it.
