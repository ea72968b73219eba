# report-98: migrate gives private content a public file's ACL

- **Found by:** a tester (a model).
- **Showed as:** after a swap of two files of one size and time, a denied user read the private one.
- **Cause:** size and write time stood for a file's identity. An edited copy also got any new ACL of the source.
- **Fix:** the record has the file ID and change time, and any difference in it or in other metadata makes the run compare the data. A copy with other content gets only a narrower ACL. A conflict is reported until it is resolved. Cost: a changed ACL, or a record of df049876, reads the source's data once more.
- **Test:** `migration/migration_after_rename_of_equal_size.py`, `migration/edited_copy_is_not_disclosed.py`, `TestNarrowingGrantsNothingNew`.
