# operator6-3: a later key lost the name of a file that had been saved by delete and create

- **Found by:** a model tester of the operator's tools, as a remainder of [feed5-2](feed5-2.md).
- **Symptom:** Under a root with an ACL, the key's later content went to `name (conflict import)`.
- **Cause:** The new file has another owner, which counted as wider access than the deleted file's.
- **Fix:** The owner does not count if the next version after the delete is a create by the same user, and the name still has the same DACL.
- **Test:** `import/import_after_recreation_loses_name.py`.
- **Later fix:** After [feed6-1](feed6-1.md), the DACL alone had to give the new owner every right of an owner. It now has to let that user read, which is what leaked there. Each import checks that again. `import/import_after_recreation_with_modify_right.py` passes.
- **Limit:** Rights through a domain group, or with any deny entry, do not suffice, because the importer knows no memberships.
