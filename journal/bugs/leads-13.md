# leads-13: after an earlier release's gc, import opened a restricted file

- **Found by:** A model that tried open leads. [bucket-7](bucket-7.md) has the earlier fixes.
- **Symptom:** A write of a deleted file's key brought it back with its directory's ACL.
- **Cause:** Releases before df049876 kept no ACL in a collected tombstone, and the importer took that for a file without one.
- **Fix:** Such a file admits only administrators, and is an `unknown-acl` problem. Cost: they must set its ACL, also if it had none.
- **Test:** `import/import_opens_file_that_earlier_gc_collected.py`, which failed without the fix.
