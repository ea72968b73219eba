# operator6-3: a later key lost the name of a file that had been saved by delete and create (partly fixed)

- **Found by:** a model tester of the operator's tools, as a remainder of [feed5-2](feed5-2.md).
- **Symptom:** Under a root with an ACL, the key's later content went to `name (conflict import)`.
- **Cause:** The new file has another owner, which counted as wider access than the deleted file's.
- **Fix:** The owner does not count if the next version after the delete is a create by the same user, and the name still has the same DACL.
- **Test:** `import/import_after_recreation_loses_name.py`.
- **Still open:** Since [feed6-1](feed6-1.md), the owner counts unless the DACL alone gives it the rights of an owner. Rights through a domain group, or with any deny entry, do not suffice. `import/import_after_recreation_with_modify_right.py` is an expected failure.
