# rights2-3: 33 changes of a directory's ACL closed imported history

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** A user who always had access was denied an imported version, and its restore left an empty DACL. A regression from the fix of rights-6.
- **Cause:** The index keeps 32 changes. Beyond those, every entry counted as a later grant.
- **Fix:** Every eighth change of a long list records when each inheritable entry last gained a right, in the optional `AccessChange.gain_stamps`. Cost: about 18 bytes for each entry, in 4 of 32 changes.
- **Remains:** Without such a record the version stays closed: after changes that df049876 made, beyond 256 entries, or when large changes leave fewer than 8 in the list. An entry that was widened in a dropped change grants nothing.
- **Test:** `test/regression/access/many_acl_changes_close_imported_history.py`, and `TestPastDescriptorSurvivesTrimmedChanges`.
- **Second fix:** That of [rights-6](rights-6.md) needs no list of changes. The remainder applies only to versions that df049876 replaced, for which no record exists; opening those would be a leak.
  `access/move_opens_deleted_import.py` failed without the fix.
- **Expected failure for what is open:** `access/acl_changes_of_earlier_release_close_imported_history.py`.
